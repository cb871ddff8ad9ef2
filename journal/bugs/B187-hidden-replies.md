# B187: `flush` hid replies from an event loop

**Found** by an independent reviewer. It was a regression of B2.

The read before a one-way send took awaited replies, and left the descriptor unreadable. The fix and the test are those
of B186-retained-replies.md. The reviewer's script exits with 0.
