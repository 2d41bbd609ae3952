# Protected symbols make the loader warn

Found by an independent model tester of `run`. Open, with no attempt and no test yet.

[The library's `syscall`](symbols-of-other-libraries.md) must reach the library's own functions, so 18 of them have protected visibility.
If a program is not position-independent and stores the address of one, glibc 2.36 warns of a "direct reference to protected function". The program still works, and 0.2.0 printed nothing.

Letting `syscall` call private functions would need no such visibility.
