# History in a new cluster

An independent review restored a backup into a new cluster with the same store, and all history was `incomplete`. Bins are filed under their cluster and their query's generation, and both are new.
Editing a query's name in the backup also ended its history, since `restore --replace` deleted it.

| option | |
|---|---|
| Take over the old folder, and give the queries their old generations | It takes no time. But the new cluster must have made no query yet, the coordinators must accept generations from outside, and an old cluster that still runs would write to the same files. |
| Read through to a list of older folders | It takes no time either. But expiry, removal, imports and sums would each need to know of that list, for ever. |
| File bins under a hash of what the query counts | A deleted query's successor would see its history, which is promised not to happen. |
| **Copy** | Chosen. Bins are written anew with their heirs' generations. The archive's files name no query, so they are linked, or copied within the bucket. Nothing else in the system knows that it happened. |

Only the last was built. It can be repeated, since a reader takes each bin once.

A backup is meant to be edited, so an id proves nothing: a query with a new area must not get the old bins. The backup now has a hash of what each query counted, apart from the queries.
That an id can then be changed too was not planned. Older backups have no such hash, and the store does not keep the area either, so there a person must say that the file is unedited.

Masks were only at the coordinators. A new cluster would have served the bins of a stolen station as good. Gateways now keep them in the store too, and adoption leaves those seconds out.
