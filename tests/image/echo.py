"""`serve IP` echoes one TCP connection. `call IP...` sends each line of its input over one connection to each, and prints it once all have echoed it."""

import socket
import sys

verb, *addresses = sys.argv[1:]
if verb == "serve":
    connection, _ = socket.create_server((addresses[0], 7)).accept()
    while data := connection.recv(4096):
        connection.sendall(data)
else:
    connections = []
    for line in sys.stdin.buffer:
        while len(connections) < len(addresses):
            try:
                connections.append(socket.create_connection((addresses[len(connections)], 7)))
            except ConnectionRefusedError:
                continue
        for connection in connections:
            connection.sendall(line)
            assert connection.recv(len(line), socket.MSG_WAITALL) == line
        print(line.decode(), end="", flush=True)
