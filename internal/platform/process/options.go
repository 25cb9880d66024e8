package process

// Options are the flags that every node has.
type Options struct {
	Dir          string            `required:"" type:"path" help:"Folder for this node's data."`
	Listen       string            `default:"127.0.0.1:0" help:"Address on which to listen for other nodes."`
	HTTP         string            `default:"127.0.0.1:0" help:"Address on which to listen for clients, /metrics and /healthz."`
	Advertise    string            `help:"Host name by which others reach this node, if not that of --listen."`
	Coordinators map[string]string `required:"" mapsep:"," placeholder:"NAME=HOST:PORT,..." help:"Each coordinator's name and --listen address."`
	Machine      string            `help:"Name of this machine, so that replicas are placed on different machines. By default the host name."`
	VolumeID     string            `placeholder:"ID" help:"The storage's own id of the volume that holds --dir, if only one machine at a time can write to it. A station then keeps its readings when the volume moves after a crash. A clone or a restored snapshot must get another id."`
	MachineID    string            `placeholder:"ID" help:"An id that no other machine has, and that is not copied with the disk. It shows that a station has rebooted and is no copy. By default the firmware's UUID, or a network card's address."`
	BootID       string            `hidden:"" help:"Each value counts as another boot of the machine. It is for launchers that stand in for one."`
	Zone         string            `help:"Name of this machine's zone, so that replicas are placed in different zones."`
	UplinkMbit   float64           `help:"Limit on what this node sends to other nodes, in Mbit/s."`
	Verbose      bool              `help:"Log more."`

	Security `group:"Security"`
}

// uplink is the limit in bytes a second.
func (o *Options) uplink() float64 { return o.UplinkMbit * 1e6 / 8 }
