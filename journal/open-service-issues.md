# Open issues of the service

Independent model testers and reviews of the code found these. None loses a page.

## Without a runtime directory, a VM of a removed domain is not charged

The name of its marker thread is a hash of the socket's path, and no file has that path any more. Charging every unknown marker would charge the VMs
of any other service on the host. The same hash makes two services with one path in different mount namespaces charge each other's VMs.

Test: `known_issue_vm_of_a_removed_domain_is_not_charged_without_a_runtime_directory` in `operator/recovery.rs`.
