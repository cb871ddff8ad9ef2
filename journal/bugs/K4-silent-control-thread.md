# K4: A serving switch answered no control message for 1.5 s

**Found** once by the history check under ThreadSanitizer, at 751a940. Two epochs were lost.

At that commit the control thread also answered probes, so any stall of it looked like a crash. 209af92 later gave
liveness a thread of its own. `test_move_from_a_switch_whose_control_thread_stalls` stops the control thread for 3 s during a
move, and the epoch is kept, on f9d3b18 too. It is now an ordinary test, and no code was changed.

What stalled the thread in that run is still unknown. The scenario was not run again under ThreadSanitizer.
