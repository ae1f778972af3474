# Who may join

## A name that resolves only while the replica is ready

Acks go to the advertised address. A replica whose name did not resolve got none, sealed itself, and so never became ready. With three processes whose names
resolved after 10 s of readiness, two stayed out for good. Now all join, and no write fails.

| Option | Drawback |
| --- | --- |
| Report ready while fenced | A load balancer would send it requests that it must refuse |
| Publish an IP address too | A process that listens on a wildcard address does not know which one its peers reach |
| Send acks on the accepted connection | They would no longer prove that peers can connect to it |
| **Dial the address that it connected from, if the name does not resolve within 250 ms** | One of the two names must resolve. The side that wins a partition stays ready, so one does |

That address is not tried beside those of a name that resolves: behind address translation it may belong to another replica.

## Another application on the same prefix

It joined, and became the owner of keys whose commands it lacked.

| Option | Drawback |
| --- | --- |
| An application name in the builder | Existing programs set none, so the default would not be safe |
| Require equal command names | No release could add a command |
| **Record all names, and require one in common** | Two applications that share a name get only a warning. A release that replaces every command at once must keep one, or an alias |
