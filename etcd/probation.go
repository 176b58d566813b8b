// A member on probation takes clients only on a port that its supervisor has chosen. Once its database has been
// compared, the supervisor signals it to open the public port too. A restart for that would read the database twice.
package main

import (
	"os"
	"os/signal"
	"syscall"

	"google.golang.org/grpc"
)

// Call it before any client is served, since the signal can come from then on.
func openPublicPortOnSignal(server *grpc.Server, failed chan<- error) {
	address := os.Getenv("MESHGATE_PUBLIC_ADDRESS")
	if address == "" {
		return
	}
	signalled := make(chan os.Signal, 1)
	signal.Notify(signalled, syscall.SIGUSR1)
	go func() {
		<-signalled
		clients, err := listen(address, 0, 0)
		if err == nil {
			err = server.Serve(clients)
		}
		if err != nil {
			failed <- err
		}
	}()
}
