# A renamed spill directory makes a reload fail

Found by an independent model tester of the service's fixes. Open, with no attempt and no test yet.

One reload lowered the budget from 170 to 140 MiB and moved `spill_dir` within its file system. It was refused in 2 of 2 runs, and release 0.2.0 accepts it.

`check_lowered_limits` counts the present reservations only if both paths are equal, whereas the clients compare devices and keep their files.
