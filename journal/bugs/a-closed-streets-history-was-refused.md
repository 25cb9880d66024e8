# A closed street's history was refused

Fixed in 0.11.0.

**Found by** independent tests of history and of the operator's tools. After four more maps, or a move to another cluster, the street's history was 404, although its bins and its map were in the store.

**Cause.** A segment's id was looked up only in the last four versions that the view lists.

**Fix.** After those, it is looked up in the versions that the period's own bins name. A map that has none of the ids is not kept, and is not charged to the request.

**Cost.** An id that no map has is refused only after the headers of the period's files, and their maps, have been read.

**Test.** `TestTheHistoryOfAClosedStreetIsFoundByTheMapOfItsBins` in internal/gateway/httpapi.
