# B442 to B445: what the fixes of B237, B310 and U5 leave

The first three were found by reading, and are neither reproduced nor fixed.

| ID | Cause | Untested proposal |
|---|---|---|
| B442 | Only a create asks the cells a second time. A growth asks each once | A second round for growths, with attempt numbers that a cancellation covers |
| B443 | A resize in two steps moves before it has its room | Reserve the room with the move, or refuse such a resize |
| B444 | The destination cell charges an import until it hears of the failure | Ends with one ledger |
| B445 | U5's fix announces no loss while the destination may serve, and only its own cell can tell | Ends with one ledger |
