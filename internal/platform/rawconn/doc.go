// Package rawconn reads and writes sockets without telling Go's scheduler of a system call.
//
// Go's sockets never block, so there is nothing for the scheduler to do. But telling it wakes the runtime's
// monitor thread, and for a process that mostly sleeps, that costs more than the call itself.
package rawconn
