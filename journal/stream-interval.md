# An interval for the commit stream, in place of relays

**As it stands:** from 100 storage servers up, a log sends each subscriber one message in an interval of 10 µs for each server, so at most about 25,000 a second in all. Commits never wait for it. Reads of the newest version wait half of it: 4.5 ms at 1,000 nodes. Relays are not built.

## The problem

Every storage server must hear of every batch, if only that it has nothing for it. Each log sent a message to a quarter of all servers in every round, so its work was rounds times servers, at any load.

## Options

| option | verdict |
|---|---|
| Relays, each with one cursor for 32 servers | With one team, a round is still a message to every server, and a few more. So they do nothing for 1,000 processes on 32 cores, once teams follow the load. They add a hop, a role that can fail, and every byte once more. Not built |
| Send only to servers that the batch concerns, and let a waiting read ask | A round trip for most reads, with a message to each team. Under load every server always has a read waiting. Not built |
| Longer rounds | Every commit pays |
| **One message in an interval** | Chosen: about 60 lines, and no new state or message. Every entry is still sent, in order |

All teams send to one server at about the same version, since it can apply nothing until it has heard from each. A cursor waits two intervals longer before it asks another log.
A log still picks out each subscriber's mutations from each batch, which the simulator does not price.
