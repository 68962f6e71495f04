# What a mostly idle connection costs

The target has 15,000 clients and 300 workers. Each of those 4.5 million pairs carries a request every 4 s, so the cost of a connection matters more than that of a request.

| Cost | Change |
|---|---|
| Package net sent TCP keep-alives after 15 s, from both sides | The first is due after 150 s. A client closes an idle connection after 120 s. |
| Every TLS handshake had a signature | Clients resume their sessions. The ticket key is derived from the worker's private key. |
| Pages and blocks had their own connection, so a client that lists held two for each worker | A bulk call takes the small class's connection until two calls overlap. |
| Two overlapping calls added a ping, whose pong is a write of its own if the calls are held | Only a connection with 16 recent calls is paced. |
| The poll for the ring went to a random member, usually over a new connection | It goes to a connected one. |
| A ring change sent all members to each client, once for each of its two watches | A worker that has served the client's ring sends the difference. |
| A worker reserved 8,192 descriptors | It reserves an eighth, and at least 4,096. |
