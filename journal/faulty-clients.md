# One faulty client

## Problem

A client that stops reading, floods or lies must not stop another domain. The first service had limits per
connection and per process. A review and `crates/coldpool/tests/kernel/faulty_clients.rs` found six ways around
them. Each has a test that fails without its limit.

| The client | Effect on every domain | Limit now |
|---|---|---|
| Claims a previous state or unpooled memory as large as its address space | No publication or admission | Claims count up to the domain's quota |
| Reports a huge demand, with no spill directory | It got all free memory, and segments had none | Half of the memory above the minimums stays free |
| Publishes, disconnects and repeats | Unbounded queue of the workers | Requests count per domain, not per session |
| Never reads its deliveries | No descriptors left | No credit until it reads |
| Makes many small segments and keeps them | No descriptors left | The last quarter is for domains below an equal share |
| Connects from many processes | No connections left | The same rule |

## Options

A fixed equal share of descriptors is simpler, but one large domain beside many small ones would hit it on a
healthy host. So shares bind only when the resource is scarce.

The address space was expected to bound a lie. It does not, because a reservation costs nothing. Resident size
does, but an honest client's allowance and unpooled memory include pages that it has yet to touch. Ignoring claims
would break the budget after a lost ledger. The quota is the one bound that an honest allowance always met.

## Limits

- Without a quota, one client can take the whole budget, by admission as well as by a claim.
- Unpooled memory beyond the quota is charged only up to the resident size of its process.
- The event loop closes the descriptors that clients send. A `close` that blocks, as for a FUSE file or a socket
  with `SO_LINGER`, delays every domain's publications. No fault waits for it. This was read, not reproduced.
