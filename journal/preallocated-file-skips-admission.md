# A preallocated file with data lets a guest skip admission

Open. Found by an independent model tester of the admission of several memory backends.

A guest of 1,400 MiB with a used, preallocated NVDIMM file started in a budget of 512 MiB, and the host used 1,009 MiB. A refusal must not end a VM that has run,
and `has_guest_data` takes the file's old content for proof of that before the main RAM is advised. No fix has been tried.

Test: `known_issue_a_preallocated_file_with_data_lets_a_guest_skip_admission`.
