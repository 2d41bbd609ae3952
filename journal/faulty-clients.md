# One faulty client

## Problem

A client that stops reading, floods or lies must not stop another domain. The first service had limits per
connection and per process. A review and `crates/coldpool/tests/kernel/faulty_clients.rs` found these ways around
them. Each has a test that fails without its limit.

| The client | Effect on every domain | Limit now |
|---|---|---|
| Claims a previous state or unpooled memory as large as its address space | No publication or admission | See "Claims" |
| Reports a huge demand, with no spill directory | It got all free memory, and segments had none | Half of the memory above the minimums stays free |
| Publishes, disconnects and repeats | Unbounded queue of the workers | Requests count per domain, not per session |
| Never reads its deliveries | No descriptors left | No credit until it reads |
| Makes many small segments and keeps them | No descriptors left | The last quarter is for domains below an equal share |
| Connects from many processes | No connections left | The same rule |
| Asks for most of the budget as its minimum | Every other VM spills | Above an equal share, it gets only unused memory |
| Sends a descriptor whose `close` blocks | The event loop stops | See "Closing" |
| Reconnects or is refused in a loop | Unbounded log | Refusals 1, 2, 4, ...; 500 other lines a minute per domain |

## Options

A fixed equal share of descriptors is simpler, but one large domain beside many small ones would hit it on a
healthy host. So shares bind only when the resource is scarce.

## Claims

The address space was expected to bound a lie. It does not, because a reservation costs nothing. Resident size
does, but an honest client's allowance includes pages that it has yet to touch, and ignoring it would break the
budget after a lost ledger.

| Option | Why not |
|---|---|
| Cap claims at the quota (the first fix) | The default has no quota, so one `Hello` took the whole budget. |
| A default quota of an equal share | It refuses honest VMs of one large domain beside idle ones. |
| Cap claims at an equal share, or at three quarters of the budget | On a full host a lie still makes others spill, and an honest claim can be cut. |
| The client shows its old ledger record | A record that was overwritten in place proves nothing, and it needs a new message. |
| Believe only a process that is older than the service | Any long-lived process passes. |

The choice uses the search that the service already makes at its start. Only a client that ran before the service
can hold something that the service does not know. So it counts the marker threads of every socket, since a jailed
client knows another path, and believes one `Hello` for each. No honest client is cut, and a lie needs a restart.

The quota still caps such a claim, on the assumption that a domain is always within it. The simulation refuted that, once a delay in sealing changed its schedules: after a lost ledger,
the last client of a domain at its quota was charged 106,148 bytes less than it held, for good. The outputs of a compaction round are outside the quota, and holders keep them when the service dies.
The cap now includes compaction's reserve (`da43ea9`), and 400 more seeds pass. A round can also borrow free budget beyond that reserve, so the cap is not exact.

Unpooled memory has no such evidence. Without a quota it is now charged as it becomes resident, measured once a second.
The cost is that a host without a spill directory can admit a VM into room that an unpooled guest touches later.

An admission remains a claim that nothing can check: a real VM has not touched its pages either.

## Closing

A TCP socket with unsent data and `SO_LINGER`, sent in any message, stopped the event loop until the test timed out.
Handing stray descriptors to a thread is not enough, because the kernel closes in the receiving thread too:

- descriptors beyond the control buffer, so the buffer now holds the kernel's limit of 253;
- descriptors queued in a socket that is closed, so connections and listeners go to that thread as well.

One thread for the service would let one client pile up every domain's descriptors, and one per `close` has no bound.
So each domain has one, and a domain with 64 descriptors pending is not read from. [A later fix](bugs/blocking-close-stopped-a-socket.md) keeps that thread from blocking.

[Guarantees](../docs/guarantees.md#one-faulty-client) lists what remains.
