"""Decodes tunnel packets as docs/internals/tunnel.md describes them. It shares no code or library with the agent.

Standard input is JSON, with all bytes in hex:

    {"agent": 3,                                the id of the agent whose files these keys are from
     "shares": {"0": "..."},                    by the number of the fleet's key
     "tenants": {"17": {"0": "..."}},           by tenant, and by the number of its key
     "datagrams": ["..."]}                      UDP payloads that this agent received

It prints one line of JSON for each datagram. "payload" is null if these keys do not open it.
"""

import hashlib
import json
import struct
import sys

KINDS = ["data", "state", "probe", "probe reply", "resync", "timestamp", "replicated"]


def xor(*blocks):
    value = 0
    for block in blocks:
        value ^= int.from_bytes(block, "big")
    return value.to_bytes(len(blocks[0]), "big")


def multiply(a, b, modulus):
    """In the binary field of this modulus."""
    product = 0
    while b:
        product ^= a if b & 1 else 0
        a, b = a << 1, b >> 1
        a ^= modulus if a.bit_length() == modulus.bit_length() else 0
    return product


# One round of AES (FIPS 197).


def substitute(byte):
    inverse = next((it for it in range(256) if multiply(byte, it, 0x11B) == 1), 0)
    spread = inverse ^ inverse << 1 ^ inverse << 2 ^ inverse << 3 ^ inverse << 4
    return (spread ^ spread >> 8 ^ 0x63) & 0xFF


S_BOX = [substitute(byte) for byte in range(256)]


def aes_round(block, key):
    shifted = [S_BOX[block[(at + 4 * (at % 4)) % 16]] for at in range(16)]
    mixed = []
    for at in range(16):
        a, b, c, d = (shifted[at // 4 * 4 + (at + step) % 4] for step in range(4))
        mixed.append(multiply(a ^ b, 2, 0x11B) ^ b ^ c ^ d)
    return xor(bytes(mixed), key)


# AEGIS-128L (draft-irtf-cfrg-aegis-aead).

C0 = bytes.fromhex("000101020305080d1522375990e97962")
C1 = bytes.fromhex("db3d18556dc22ff12011314273b528dd")


def aegis_decrypt(key, nonce, associated, ciphertext, tag):
    state = [xor(key, nonce), C1, C0, C1, xor(key, nonce), xor(key, C0), xor(key, C1), xor(key, C0)]

    def update(message):
        message = message.ljust(32, b"\0")
        added = {0: message[:16], 4: message[16:]}
        keys = [xor(state[at], added.get(at, b"")) for at in range(8)]
        state[:] = [aes_round(state[at - 1], keys[at]) for at in range(8)]

    def both(a, b):
        return bytes(x & y for x, y in zip(a, b))

    for _ in range(10):
        update(nonce + key)
    for at in range(0, len(associated), 32):
        update(associated[at : at + 32])
    clear = b""
    for at in range(0, len(ciphertext), 32):
        s, block = state, ciphertext[at : at + 32]
        stream = xor(s[6], s[1], both(s[2], s[3])) + xor(s[2], s[5], both(s[6], s[7]))
        clear += xor(block, stream[: len(block)])
        update(clear[at:])
    last = xor(state[2], struct.pack("<QQ", 8 * len(associated), 8 * len(clear)))
    for _ in range(7):
        update(last + last)
    return clear if xor(*state[:7]) == tag else None


# POLYVAL (RFC 8452).

POLYVAL_MODULUS = 1 << 128 | 1 << 127 | 1 << 126 | 1 << 121 | 1
X_TO_MINUS_128 = 1 << 127 | 1 << 124 | 1 << 121 | 1 << 114 | 1


def polyval(point, blocks):
    factor = multiply(int.from_bytes(point, "little"), X_TO_MINUS_128, POLYVAL_MODULUS)
    value = 0
    for at in range(0, len(blocks), 16):
        block = int.from_bytes(blocks[at : at + 16], "little")
        value = multiply(value ^ block, factor, POLYVAL_MODULUS)
    return value.to_bytes(16, "little")


def check_published_vectors():
    key, nonce, ciphertext, tag, point, blocks, value = map(
        bytes.fromhex,
        [
            "10010000000000000000000000000000",
            "10000200000000000000000000000000",
            "c1c0e58bd913006feba00f4b3cc3594e",
            "abe0ece80c24868a226a35d16bdae37a",
            "25629347589242761d31f826ba4b757b",
            "4f4f95668c83dfb6401762bb2d01a262d1a24ddd2721d006bbe45f20d3c9f362",
            "f7a3b47b846119fae5b7866cf5e5b77e",
        ],
    )
    assert aegis_decrypt(key, nonce, b"", ciphertext, tag) == bytes(16)
    assert polyval(point, blocks) == value


# Meshgate's own part.


def derive(*parts):
    return hashlib.sha256(b"".join(parts)).digest()[:16]


def numbered(keys, low_bits):
    return next((bytes.fromhex(key) for n, key in keys.items() if int(n) % 4 == low_bits), None)


def packets_in(datagram):
    while 0x40 <= datagram[0] <= 0xBF:
        length = datagram[0] + 56
        yield b"\xc4" + datagram[1:length]
        datagram = datagram[length:]
    yield datagram


def decode(datagram, keys):
    assert datagram[0] == 0xC4, "not format 4"
    flags, numbers = datagram[1:3]
    sender = int.from_bytes(datagram[14:17] + bytes(2) + datagram[17:20], "big")
    tenant, source, _, destination, _, version = struct.unpack(">6Q", datagram[24:72])
    found = {"kind": KINDS[flags >> 4 & 7], "sender": sender, "tenant": tenant, "version": version}
    found |= {"source": source, "destination": destination, "payload": None}

    share, secret = numbered(keys["shares"], numbers >> 6), bytes(16)
    if tenant:
        secret = numbered(keys["tenants"].get(str(tenant), {}), numbers >> 4 & 3)
        secret = derive(secret, b"meshgate outside") if secret and flags & 8 else secret
    if share and secret:
        pair = polyval(struct.pack("<QQ", sender, 1), share)
        first = (sender > keys["agent"]) << 4 | numbers & 15
        nonce = bytes([first]) + datagram[3:14] + bytes(4)
        key = derive(pair, secret, b"meshgate packet")
        clear = aegis_decrypt(key, nonce, datagram[:72], datagram[88:], datagram[72:88])
        found["payload"] = None if clear is None else clear.hex()
    return found


if __name__ == "__main__":
    check_published_vectors()
    given = json.load(sys.stdin)
    for text in given["datagrams"]:
        for packet in packets_in(bytes.fromhex(text)):
            print(json.dumps(decode(packet, given)))
