# An import went to whichever query had the id when it arrived

Fixed. Wrong answer.

**How it showed.** A query was deleted and made again for another area while `history import` read its files, and then answered `ok` with the old area's readings. A gateway that had missed such a change acknowledged an import, and filed it under the deleted query.

**Cause.** An import named its query only by id, and a gateway believed its own view of an id that it knew.

**Fix.** The importer sends `first_generation`, and another is refused with 409. A gateway that cannot catch up with the leader refuses imports.

**Cost.** Imports get 503 without a coordinator. The field is optional, so a program that does not send it is not protected from the first case.

**Test.** `TestAnImportNeverReachesAnotherQueryWithTheSameID` and `TestAGatewayThatReachesNoLeaderRefusesImports` in internal/gateway/httpapi; `TestAFileBecomesBinsAndEveryRowIsAccountedFor` in internal/importer.
