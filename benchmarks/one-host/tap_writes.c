// What one core can write to a TAP, while another reads its file as a guest does. No agent takes part.
//
//   cc -O2 -pthread tap_writes.c -o tap_writes && sudo unshare --net taskset -c 0,1 ./tap_writes
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { BATCH = 32, WINDOW = 512, SLOTS = 1024, SLOT_BYTES = 2048, BYTES = 10 + 64 };
enum way { WRITE, SENDMMSG, BYPASS, RING };

static int tap;
static atomic_long received;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

static void *guest(void *unused) {
  for (char frame[2048];;) {
    int count = 0;
    while (count < BATCH && read(tap, frame, sizeof frame) > 0) count++;
    if (count) received += count;
  }
  return unused;
}

static void set(int link, int name, int value) { setsockopt(link, SOL_PACKET, name, &value, sizeof value); }

// The writer's CPU time for each frame, in nanoseconds.
static double measure(enum way way) {
  int link = socket(AF_PACKET, SOCK_RAW, 0);
  char frame[BYTES] = {[10] = 2, [16] = 2, [22] = 8, [24] = 0x45, [27] = 50, [33] = 17}, *ring = NULL;
  set(link, PACKET_VNET_HDR, 1), set(link, PACKET_QDISC_BYPASS, way >= BYPASS);
  if (way == RING) {
    struct tpacket_req request = {1 << 16, SLOTS / 32, SLOT_BYTES, SLOTS};
    set(link, PACKET_VERSION, TPACKET_V2), setsockopt(link, SOL_PACKET, PACKET_TX_RING, &request, sizeof request);
    ring = mmap(NULL, SLOTS * SLOT_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, link, 0);
  }
  struct sockaddr_ll address = {AF_PACKET, 0, if_nametoindex("tap0")};
  if (bind(link, (void *)&address, sizeof address)) err(1, "bind");
  struct iovec part = {frame, BYTES};
  struct mmsghdr messages[BATCH];
  for (int i = 0; i < BATCH; i++) messages[i] = (struct mmsghdr){{.msg_iov = &part, .msg_iovlen = 1}};
  long before = received, sent = 0;
  double spent = 0;
  for (; sent < 300000; sent += BATCH) {
    while (sent - (received - before) > WINDOW) continue;
    double began = now();
    for (int i = 0; i < BATCH && way == WRITE; i++) (void)!write(link, frame, BYTES);
    for (int i = 0; i < BATCH && way == RING; i++) {
      struct tpacket2_hdr *slot = (void *)(ring + (sent + i) % SLOTS * SLOT_BYTES);
      memcpy((char *)slot + TPACKET_ALIGN(sizeof *slot), frame, BYTES), slot->tp_len = BYTES;
      __atomic_store_n(&slot->tp_status, TP_STATUS_SEND_REQUEST, __ATOMIC_RELEASE);
    }
    if (way == RING && send(link, NULL, 0, 0) < 0) err(1, "send");
    if (way == SENDMMSG || way == BYPASS) sendmmsg(link, messages, BATCH, 0);
    spent += now() - began;
  }
  while (received - before < sent) continue;
  return spent / sent * 1e9;
}

int main(void) {
  struct ifreq request = {.ifr_name = "tap0", .ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR};
  tap = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (ioctl(tap, TUNSETIFF, &request) || system("ip link set tap0 addrgenmode none; ip link set tap0 up")) err(1, "tap0");
  pthread_create(&(pthread_t){0}, NULL, guest, NULL);
  const char *names[] = {"write", "sendmmsg", "sendmmsg, past the qdisc", "a mapped ring, past the qdisc"};
  for (int round = 0; round < 3; round++)
    for (enum way way = WRITE; way <= RING; way++) printf("%5.0f ns  %s\n", measure(way), names[way]);
}
