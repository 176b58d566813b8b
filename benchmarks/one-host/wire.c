// The roofline of a datapath on sockets: it makes an agent's system calls, and does nothing else.
//
//   wire PEER THREADS DEVICE=MAC...
//
// Each device is joined by UDP to the one at the same place in the peer's list. There is no table, lock, checksum
// or cipher. The THREADS share the devices, and then their directions. A frame must fit in one UDP send, and the
// underlay must pass that uncut.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/ether.h>
#include <netinet/udp.h>
#include <pthread.h>
#include <sched.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { BATCH = 16, SLOT = (64 << 10) + 192, VIRTIO_BYTES = 10, DATAGRAM_BYTES = 1472, FIRST_PORT = 7000 };

struct way {
  int from, to;
  // Set on the way to a guest.
  struct ether_addr *mac;
};

static long poll_ns = 100000;

static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

static void set(int s, int level, int name, int value) {
  if (setsockopt(s, level, name, &value, sizeof value)) err(1, "option %d", name);
}

static int open_socket(int family, int type) {
  int s = socket(family, type | SOCK_NONBLOCK, 0);
  set(s, SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20);
  set(s, SOL_SOCKET, SO_SNDBUFFORCE, 4 << 20);
  return s;
}

static void pass(struct way *way, char (*slots)[SLOT]) {
  struct iovec parts[BATCH];
  struct mmsghdr batch[BATCH];
  for (int i = 0; i < BATCH; i++) {
    parts[i] = (struct iovec){slots[i], SLOT};
    batch[i].msg_hdr = (struct msghdr){.msg_iov = &parts[i], .msg_iovlen = 1};
  }
  int count = recvmmsg(way->from, batch, BATCH, 0, 0);
  for (int i = 0; i < count; i++) {
    parts[i].iov_len = batch[i].msg_len;
    if (way->mac) memcpy(slots[i] + VIRTIO_BYTES, way->mac, sizeof *way->mac);
  }
  if (count > 0) sendmmsg(way->to, batch, count, 0);
}

static void *work(void *sources) {
  char(*slots)[SLOT] = malloc(BATCH * SLOT);
  struct epoll_event events[64];
  for (long last = 0;;) {
    int count = epoll_wait((long)sources, events, 64, now() < last + poll_ns ? 0 : -1);
    for (int i = 0; i < count; i++) pass(events[i].data.ptr, slots);
    if (count > 0) last = now();
    else sched_yield();
  }
}

static long start_thread(void) {
  long sources = epoll_create1(0);
  pthread_create(&(pthread_t){0}, 0, work, (void *)sources);
  return sources;
}

static void watch(int sources, struct way way) {
  struct epoll_event event = {EPOLLIN, {.ptr = memcpy(malloc(sizeof way), &way, sizeof way)}};
  epoll_ctl(sources, EPOLL_CTL_ADD, way.from, &event);
}

int main(int argc, char **argv) {
  if (argc < 4) errx(1, "see the head of wire.c");
  if (getenv("POLL_US")) poll_ns = 1000 * atol(getenv("POLL_US"));
  int devices = argc - 3, count = atoi(argv[2]), threads[count];
  for (int i = 0; i < count; i++) threads[i] = start_thread();
  for (int i = 0; i < devices; i++) {
    char *mac = argv[3 + i], *name = strsep(&mac, "=");
    int link = open_socket(AF_PACKET, SOCK_RAW), tunnel = open_socket(AF_INET, SOCK_DGRAM);
    set(link, SOL_PACKET, PACKET_VNET_HDR, 1);
    set(link, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1);
    set(tunnel, SOL_UDP, UDP_SEGMENT, DATAGRAM_BYTES);
    set(tunnel, SOL_UDP, UDP_GRO, 1);
    struct sockaddr_ll device = {AF_PACKET, htons(ETH_P_ALL), if_nametoindex(name)};
    struct sockaddr_in own = {AF_INET, htons(FIRST_PORT + i)}, peer = {AF_INET, own.sin_port, {inet_addr(argv[1])}};
    if (bind(link, (void *)&device, sizeof device) || bind(tunnel, (void *)&own, sizeof own) ||
        connect(tunnel, (void *)&peer, sizeof peer))
      err(1, "%s", name);
    watch(threads[i % count], (struct way){link, tunnel});
    watch(threads[(devices + i) % count], (struct way){tunnel, link, ether_aton_r(mac, malloc(ETH_ALEN))});
  }
  for (;;) pause();
}
