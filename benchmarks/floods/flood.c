// flood syn|ack|udp|ping ADDRESS PORT PER_SECOND SECONDS TUPLES [OWN]
// Small packets to ADDRESS, of so many flows, or each of a new one if TUPLES is 0. They come from OWN, or else from 192.0.2.0/24.
// It is for the private namespaces of run.py, and sends only to the ranges that those use. It prints the rate that it reached.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { BATCH = 16, WORDS = 20, ICMP = 1, TCP = 6, UDP = 17 };

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

// The kernel fills in the IP header's checksum, and UDP goes without one.
static void write_packet(uint16_t *out, int protocol, int flags, uint32_t source, uint16_t from, uint32_t target, uint16_t to) {
    uint16_t it[WORDS] = {0x4500, 2 * WORDS, 0, 0x4000, 64 << 8 | protocol, 0, source >> 16, source, target >> 16, target, from, to};
    uint32_t sum = 0;
    if (protocol == UDP) {
        it[12] = 20;
    } else if (protocol == ICMP) {
        it[10] = 0x0800, it[12] = from;
        it[11] = 0xffff - (it[10] + it[12]) % 0xffff;
    } else {
        it[12] = random(), it[13] = random(), it[16] = 0x5000 | flags, it[17] = 1000;
        for (int w = 6; w < WORDS; w++) sum += it[w];
        it[18] = 0xffff - (sum + TCP + 20) % 0xffff;
    }
    for (int w = 0; w < WORDS; w++) out[w] = htons(it[w]);
}

int main(int argc, char **argv) {
    if (argc < 7) errx(2, "see the top of flood.c");
    int protocol = !strcmp(argv[1], "udp") ? UDP : !strcmp(argv[1], "ping") ? ICMP : TCP;
    int flags = strcmp(argv[1], "syn") ? 0x10 : 2, port = atoi(argv[3]), tuples = atoi(argv[6]);
    uint32_t target = ntohl(inet_addr(argv[2])), own = argc > 7 ? ntohl(inet_addr(argv[7])) : 0;
    int is_for_tests = target >> 17 == 0xc6120000 >> 17 || target >> 8 == 0xcb0071 || (own && target >> 8 == own >> 8);
    if (!is_for_tests) errx(2, "not a range for tests");
    int raw = socket(AF_INET, SOCK_RAW, IPPROTO_RAW);
    struct sockaddr_in to = {AF_INET, 0, {htonl(target)}};
    double rate = atof(argv[4]), seconds = atof(argv[5]), start = now();
    long sent = 0;
    srandom(getpid());
    for (double t; (t = now() - start) < seconds;) {
        if (sent > t * rate) {
            usleep(200);
            continue;
        }
        uint16_t words[BATCH][WORDS];
        struct iovec parts[BATCH];
        struct mmsghdr batch[BATCH];
        for (int i = 0; i < BATCH; i++) {
            long tuple = tuples ? random() % tuples : random();
            uint32_t source = own ? own : 0xc0000200 + 1 + tuple / 64000 % 254;
            write_packet(words[i], protocol, flags, source, 1024 + tuple % 64000, target, port);
            parts[i] = (struct iovec){words[i], sizeof words[i]};
            batch[i].msg_hdr = (struct msghdr){.msg_name = &to, .msg_namelen = sizeof to, .msg_iov = &parts[i], .msg_iovlen = 1};
        }
        sendmmsg(raw, batch, BATCH, 0);
        sent += BATCH;
    }
    printf("%.0f\n", sent / seconds);
}
