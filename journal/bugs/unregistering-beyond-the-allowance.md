# Unregistering fails if the pages do not fit

An independent model reviewer of the promises noted that unregistering can give `ENOMEM` while the service is down, although no access waits for it.

An unregistered region has no fault handler, so all of its pages must be in RAM. Only the service can raise the allowance.

Letting the call overdraw the allowance was built and run. With the service dead, it succeeded and left 64 MiB in RAM under an allowance of 8.3 MiB. On an overcommitted host every VM could do that during one outage,
and the budget would not hold. Waiting instead would block the caller for the whole outage. So the call still fails, the region stays managed, and no page is lost.

`explicit_restores::known_issue_unregistering_beyond_the_allowance_fails_without_the_service` shows it.
