# Open issues of the service

Independent model testers and reviews of the code found these. None loses a page.

## One client can stop admission and compression on its socket

A permitted client sends descriptors whose `close` blocks. Once 64 wait, the service stops reading that socket, which as packaged serves the whole host.
It takes a compromised VMM. Faults are not affected, nor are other domains.

No fix was built. Interrupting the `close` would end a lingering socket, but not the flush of a FUSE file. More threads or a disconnection only delay the effect,
because the service cannot tell that client's next connection from another VM's under the same uid. A domain for each uid contains it,
now that [the kernel refuses other users](refused-user-blocked-domain.md). [Faulty clients](faulty-clients.md) has the related limits.

Test: `known_issue_descriptor_whose_close_blocks_stops_admission_on_its_socket` in `kernel/faulty_clients.rs`.

## Without a runtime directory, a VM of a removed domain is not charged

The name of its marker thread is a hash of the socket's path, and no file has that path any more. Charging every unknown marker would charge the VMs
of any other service on the host. The same hash makes two services with one path in different mount namespaces charge each other's VMs.

Test: `known_issue_vm_of_a_removed_domain_is_not_charged_without_a_runtime_directory` in `operator/recovery.rs`.
