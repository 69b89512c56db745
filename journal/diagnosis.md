# Naming set-up faults

## The same keys in two processes

A peer serves one connection per identity and lane, so two processes kept replacing each other's, and rounds were seconds late.

Counting those replacements at the peers names the fault but does not end it, and a peer cannot tell which process is right. The roster
can: it is the one at the listed address. So each node dials its own address, and stays disconnected while another process proves its key
there. Exiting instead would disturb the peers again at each restart by the supervisor. The count remains for networks that do not route a
host's address back to it.

## Addresses

The new checks are not in `Roster.Validate`, because a genesis or roster that was accepted must stay valid, and not in the registry's state
machine, whose log is replayed. They resolve no names: the machine that assembles a genesis need not share the nodes' DNS. What syntax cannot
show, such as a firewall or a wrong port, is reported at run time by any node that hears a peer and cannot dial it.

## store verify

It failed as a user with read access (`tuvalo.lock: permission denied`), and passed directories on which a start fails or reports damage.
A second list of checks would drift from the start-up code again. The command instead runs that code on an overlay in memory and stops
before the first task. A mirror of symbolic links in a temporary directory was the alternative, but a read-only container has none.

## status during a change of keypers

It asked only the newest roster, and combined that roster's threshold with the serving committee's spare count. It now lists removed keypers
until they are retired, and each committee with its own threshold and spare count.
