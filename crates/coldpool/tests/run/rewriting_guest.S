/* A multiboot guest that keeps checking and rewriting its RAM. Each page starts with its own address, plus the number
 * of passes if its index is even. The serial port gets an "X" for each wrong page and a "." after each pass. */

#define MULTIBOOT_MAGIC 0x1badb002
#define START (16 << 20)
#define END (368 << 20)
#define PAGE 4096

.macro print character
    mov $\character, %al
    mov $0x3f8, %dx
    out %al, %dx
.endm

.code32
.long MULTIBOOT_MAGIC, 0, -MULTIBOOT_MAGIC

.globl _start
_start:
    mov $START, %esi
fill_page:
    mov %esi, (%esi)
    add $PAGE, %esi
    cmp $END, %esi
    jne fill_page
    xor %ebp, %ebp              /* the number of passes */

begin_pass:
    mov $START, %esi
check_pair:
    lea (%esi, %ebp), %ecx
    xchg %ecx, (%esi)
    incl (%esi)
    sub %ebp, %ecx
    lea PAGE(%esi), %edi
    cmp %esi, %ecx
    jne report_error
    cmp %edi, (%edi)
    je next_pair
report_error:
    print 'X'
next_pair:
    add $2 * PAGE, %esi
    cmp $END, %esi
    jne check_pair
    inc %ebp
    print '.'
    jmp begin_pass
