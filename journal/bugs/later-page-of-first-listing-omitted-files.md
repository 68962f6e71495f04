# Later pages of a first listing omitted files

**Found by** [an earlier check](check-of-first-listings-and-revocation.md), as one untraced listing of 5,228. The fixer found two causes by reading, and showed both in the simulator.
Whether either was that listing's is unknown.

**How it showed.** In scripts, after a direct upload of more than one page:

- The directory had been looked at without a client's listing, as by a mount's `stat`, a dirty common prefix or the search for deleted pins. A recursive first listing then had a
  right first page, and took the others from that older view.
- The directory also had old files, and a parent's view had only old ones after the first page. It answered the later pages, without a new file among them.

**Cause.** R13 accepted two kinds of view for a later page: any view of a listing of that directory, and any view with only old files from the page on.
The first need not be a client's, and so can precede the first listing. The second does not show that the directory is old.

**Fix.** A view records that it is internal until a client's request lists it, and its replacements inherit that. An internal view answers no later page and causes no
read-ahead. Old files count only if the view has the whole directory, as for the first page. P6 now covers every page.

**Wrong guess.** An oracle for the later pages of directories without old files passed 4,000 seeds before the fix, of which 124 had such a page. So only the scripts found the first cause.
Each run had used up its first listings early. Seeds now upload new directories in two steps, and seeds 13 and 7 failed without the two rules. Only a script catches the one for read-ahead.

**Options that were rejected, by reasoning.** A sync of the rest of the directory at its first page would revoke a whole dataset for each `max-keys=1`. A flag in the token
cannot tell whether a later range has a new file, and ListObjects (version 1) has no token.

**Tests.** `TestScriptLaterPageOfFirstListingIgnoresAnInternalView`, `TestScriptLaterPageAmongOldFilesHasANewOne` and three mutations. The oracle checks every page.

**Cost.** This is the largest of these fixes' costs. The first listing in a minute of a directory that spans several range-sync views now lists the store, as a cold one does. In the simulator,
on 10 workers with 100,000 old files and 2,000 stats a second:

| | Before | After |
|---|---|---|
| The listing | 0.28 s, 1 LIST | 4.1 and 5.0 s, 141 and 118 LISTs |
| LISTs with the next 90 s | 413 and 409 | 477 and 442 |
| HEADs | 0 | 0 |

The two figures are for 100 subdirectories and for none. A page with a `start-after` in such a directory takes a LIST too. An internal listing of many pages reads them one after another.
The simulator's cost tests took the same requests with and without the rule for old files.
