# Where the code for old data lies

**Problem.** What users stored must open whole, for ever. A review of 0.9.0 asked for that code to lie under `internal/upgrade`, behind one interface, and for whatever serves only old programs to go.
By 0.10.0 the folder had 4,000 lines, but 20 files in 11 other packages imported it, and more such code lay among today's with only a comment to show it.

| option | |
|---|---|
| One package with one interface | The readers of old history link Parquet, which the stations' program must not. The four roles also share no step: a coordinator settles logs, a station makes frames, a merger proxies fetches, and a gateway reads files. The interface would be four unrelated ones under one name. |
| An interface for each role, with all old-data code behind it | The steps that remain outside change private state: the ruler's episodes, the query log's segments, a group's index of repeats. Moving them would export that state, and `upgrade` lies in a lower layer than they do. It would rewrite code that guards stored data, for no fewer lines. |
| **One file in each package, `olddata.go`** | Chosen. It has that package's steps, and no other file may import `internal/upgrade`, which `cmd/imports_test.go` checks. |

There are 13 such files with about 720 lines, and 11 of them import the folder. The rule for which old frames contradict each other, and the list of retired rows, needed no private state and moved into it.
Code was only moved. `TestFoldersOfEveryReleaseOpenWhole` and `internal/lab/formats` passed unchanged.

## What stayed where it was

- **Calls from today's paths,** such as a station's `s.old.Advance` or a merger's `m.ladder.Covers`. Their order among the other calls matters, so one hook could not replace them.
- **Fields and a few lines in today's readers,** such as `view.Inherited`, `frame.Graces.Delay` and an archive file's missing columns. They are part of formats that are still written, in layers below `upgrade`.
- **`platform/process/olddata.go`** is in such a layer too, and imports nothing from it.

## Nothing was deleted

The review found about 40 lines that serve only old programs: versions 1 and 2 of the stream of readings. But the documents of 0.9.0 describe both, and its Go client asks for version 2 by default,
so a program that follows them would stop working. A search of the comments for versions and releases found no other such code: the rest reads stored data, or settings that 0.9.0 documented.
