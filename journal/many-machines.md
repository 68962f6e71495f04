# Bytes and faults on many machines

## The questions

One machine has no network links, and a killed worker's cores go to the survivors. So these need many machines.

1. Do bytes from the disk tier grow in proportion to the machines, and reach 85% of what their network carries? Do they stay in their zone,
   does one model's load use every link, and how long does a zone's loss stall the other zones? A factor of four with three zones needs 3, 6 and 12 workers, and as many clients.
2. After the changes to recovery, routing and renewals, where does the time go with 300 workers, 2 billion files and 1.2 million operations/s?
   Does the ring recover from a zone's loss with a sound store? [The earlier run](where-the-time-goes.md) shows that 27 workers predict neither
   the recovery nor the round trip of 300, so this needs the full size.
