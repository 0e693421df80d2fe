# Storing and amending long lists

## Problem

A list was one blob. With names, 5,000,000 rows take 250 MB, which is near the limit of a message, and every party that served a range read all of it.
Each amendment sent the whole list to every party and bank. The row map of a carried input put every ID of both lists into B-trees.

## Options

These were compared by counting, for 2,500 scattered changes per day. Only the last was built.

| option | result |
| --- | --- |
| One blob, with deltas on the wire | It needs a delta protocol for the creator, the peers and the banks. A party still holds the whole list in memory, and writes 250 MB per day. |
| Content-defined chunks | Equal rows keep one digest. But with chunks of 64 KiB, the changes touch about half of the 3,800 chunks. |
| A manifest of row runs over the earlier chunks | An amendment is two small blobs, which the existing replication carries. The digest depends on the history, and the manifest grows with the changes since the last whole upload. |

An archive entry does not say which of its blobs are lists. Reading all programs, tables and lists at each start would grow with the history, so a manifest is
padded to a multiple of 509 bytes, and a party reads only blobs of such a size.

## Measurements

One run each of the development build, on a loaded machine, so only the sizes are usable. The amendment adds 1,500 rows, removes 500 and renames 500.

| | one blob, 1,000,000 rows, 11 parties | chunks, 4,990,000 rows, 4 parties |
| --- | --- | --- |
| growth of a party's data by the amendment | 49,088 KiB | 136 KiB |
| growth of a bank's cache | 49,080 KiB | 124 KiB |
| a party's peak memory when `job create` returns | 116 to 132 MB | 74 to 173 MB |
| peak memory of `job create`, `input submit`, `job amend` | 141, 246, 302 MB | 611, 1,111, 1,230 MB |

## What remains

- Clients parse and decode a list on one thread, and `job result` decodes all of it for 200 names. The manifest has the row counts that reading only their chunks needs.
- An input is still one blob. Its ranges are now appended as they arrive, in place of one copy at the end on the event loop; that gain was not measured.

## A lost manifest

Repeating an amendment rebuilds its manifest only from the list that it replaced. After two amendments for one occurrence, the client could not read that list,
and every further amendment was refused. An amendment with a list now replaces a lost one that it cannot rebuild. The occurrences that have opened with the lost list still take no input.
