# A VM's descriptors exceeded 256

The project's test `vm_that_shares_with_hundreds_of_others_holds_few_descriptors` counted 261.

The limit of 236 segments left 20 descriptors for everything else. Several fixes each added one or two, such as the counter of failed splits and the
files that show loaded drivers, until a stand-in VM had 25.

The service now sends a VM at most 224 segments. Clients and the protocol still accept 236, which an older service may have sent. Publication still
stops at 204, so a compaction round has room for 20 new segments instead of 32. The test is unchanged.
