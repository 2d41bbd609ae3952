/* A VMM that sends its RAM through vhost-net, and a child that receives the frames and ends the VMM meanwhile.
 * Usage: vhost_net SIGNAL DESCRIPTOR, the number that the device gets. A line on standard input starts the transfer.
 * SIGUSR1 makes the VMM execute another program. The child answers "zeros=N", the number of frames with a zero in their payload. */

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <net/if.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <linux/vhost.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <unistd.h>

#define CHECK(call) ({ long result = (long)(call); if (result == -1) err(1, #call); result; })

enum { PAGE_SIZE = 4096, PAGE_COUNT = 2048, QUEUE_SIZE = 2 * PAGE_COUNT, PROTOCOL = 0x88b5, TX_QUEUE = 1 };

static char *map_pages(size_t count) {
    return (char *)CHECK(mmap(NULL, count * PAGE_SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

static void receive_frames(int receiver, int signal_number) {
    static char frame[2 * PAGE_SIZE];
    int frame_count = 0, zero_count = 0;
    pid_t parent = getppid();
    while (getppid() == parent || poll(&(struct pollfd){receiver, POLLIN, 0}, 1, 0) > 0) {
        if (poll(&(struct pollfd){receiver, POLLIN, 0}, 1, 100) <= 0) continue;
        ssize_t length = CHECK(read(receiver, frame, sizeof frame));
        zero_count += memchr(frame + ETH_HLEN, 0, length - ETH_HLEN) != NULL;
        if (++frame_count == 10) kill(parent, signal_number);
    }
    dprintf(STDIN_FILENO, "zeros=%d\n", zero_count);
    _exit(0);
}

static void execute_program(int signal_number) {
    execlp("true", "true", NULL);
}

int main(int argument_count, char **arguments) {
    if (argument_count != 3) errx(2, "expected SIGNAL and DESCRIPTOR");
    struct ifreq interface = {.ifr_flags = IFF_TAP | IFF_NO_PI};
    int tap = CHECK(open("/dev/net/tun", O_RDWR)), receiver = CHECK(socket(AF_PACKET, SOCK_RAW, 0));
    CHECK(ioctl(tap, TUNSETIFF, &interface));
    interface.ifr_flags = IFF_UP;
    CHECK(ioctl(receiver, SIOCSIFFLAGS, &interface));
    struct sockaddr_ll link = {.sll_family = AF_PACKET, .sll_protocol = htons(PROTOCOL), .sll_ifindex = if_nametoindex(interface.ifr_name)};
    CHECK(bind(receiver, (struct sockaddr *)&link, sizeof link));
    CHECK(setsockopt(receiver, SOL_SOCKET, SO_RCVBUFFORCE, &(int){64 << 20}, sizeof(int)));
    if (CHECK(fork()) == 0) receive_frames(receiver, atoi(arguments[1]));

    int opened_device = CHECK(open("/dev/vhost-net", O_RDWR)), device = CHECK(dup2(opened_device, atoi(arguments[2])));
    if (device != opened_device) close(opened_device);
    char *memory = map_pages(PAGE_COUNT);
    for (size_t index = 0; index < PAGE_COUNT * PAGE_SIZE; index++) memory[index] = 1 + index / 100 % 255;
    CHECK(madvise(memory, PAGE_COUNT * PAGE_SIZE, MADV_MERGEABLE));

    /* The worker continues after a failed frame only if that is longer than a page. The stride defeats readahead. */
    static const unsigned char header[ETH_HLEN] = {2, [6] = 2, [11] = 1, PROTOCOL >> 8, PROTOCOL & 255};
    struct vring ring;
    vring_init(&ring, QUEUE_SIZE, map_pages(32), PAGE_SIZE);
    for (int index = 0, head = 0; index < PAGE_COUNT; index++, head += 2) {
        ring.desc[head] = (struct vring_desc){(size_t)header, ETH_HLEN, VRING_DESC_F_NEXT, head + 1};
        ring.desc[head + 1] = (struct vring_desc){(size_t)memory + index * 131 % PAGE_COUNT * PAGE_SIZE, PAGE_SIZE, 0, 0};
        ring.avail->ring[index] = head;
    }
    struct vhost_memory *identity_map = (void *)map_pages(1);
    identity_map->regions[identity_map->nregions++] = (struct vhost_memory_region){PAGE_SIZE, (1UL << 47) - 2 * PAGE_SIZE, PAGE_SIZE, 0};
    int kick = CHECK(eventfd(0, 0));
    CHECK(ioctl(device, VHOST_SET_OWNER, 0));
    CHECK(ioctl(device, VHOST_SET_MEM_TABLE, identity_map));
    CHECK(ioctl(device, VHOST_SET_VRING_NUM, &(struct vhost_vring_state){TX_QUEUE, QUEUE_SIZE}));
    CHECK(ioctl(device, VHOST_SET_VRING_ADDR, &(struct vhost_vring_addr){TX_QUEUE, 0, (size_t)ring.desc, (size_t)ring.used, (size_t)ring.avail, 0}));
    CHECK(ioctl(device, VHOST_SET_VRING_KICK, &(struct vhost_vring_file){TX_QUEUE, kick}));
    CHECK(ioctl(device, VHOST_NET_SET_BACKEND, &(struct vhost_vring_file){TX_QUEUE, tap}));
    signal(SIGUSR1, execute_program);
    CHECK(getchar());
    __atomic_store_n(&ring.avail->idx, PAGE_COUNT, __ATOMIC_RELEASE);
    /* Each kick queues work that the worker can run after its SIGKILL. */
    for (;; usleep(1000)) CHECK(eventfd_write(kick, 1));
}
