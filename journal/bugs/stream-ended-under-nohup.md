# A stream ended on SIGHUP under nohup

Found by a model that tested the Go client. `nohup tuvalo round stream &` exited with 0 and no message when its terminal closed.

Every command subscribed to SIGHUP, which undoes an inherited `SIG_IGN`. It now subscribes only if the signal is not ignored. That costs nothing.

Test: `cli.TestIgnoredHangupDoesNotEndAStream`.
