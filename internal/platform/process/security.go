package process

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Security is the flags that configure a node's tokens and TLS.
type Security struct {
	RootTokenFile   string      `type:"path" placeholder:"FILE" help:"The root token, or just its digest. With it, clients need tokens. A gateway without TLS needs the token itself."`
	TLS             trust.Files `embed:"" prefix:"tls-"`
	PublicCert      string      `type:"path" placeholder:"FILE" and:"public" help:"A further certificate, for clients that do not know the cluster's authority."`
	PublicKey       string      `type:"path" placeholder:"FILE" and:"public" help:"That certificate's key."`
	InsecureNetwork bool        `help:"Listen beyond loopback even without TLS or tokens. Anyone who can reach the node can then read and change everything."`
}

// loadSecrets reads the node's secrets.
func (p *Process) loadSecrets() (err error) {
	o := &p.options.Security
	var root access.Digest
	if o.RootTokenFile != "" {
		if p.rootToken, root, err = access.ReadRoot(o.RootTokenFile); err != nil {
			return fmt.Errorf("--root-token-file: %w", err)
		}
	}
	p.Mux = access.NewRouter(access.NewKeyring(root))
	p.Mux.Keyring().LimitConnections(connectionMemory(availableMemory()))
	switch p.Identity, err = trust.Load(o.TLS); {
	case err != nil:
		return fmt.Errorf("--tls-cert: %w", err)
	case p.Identity != nil:
		p.Identity.Own.Log = p.Log
		return p.configureClientTLS()
	case o.PublicCert != "":
		return errors.New("--public-cert: it needs --tls-cert as well")
	case p.Self.Role == view.Gateway && root != "" && p.rootToken == "":
		return errors.New("--root-token-file: a gateway without a certificate sends the token to the coordinators, so its digest is not enough")
	case p.Self.Role == view.Coordinator && root != "":
		p.Mux.Preauthorized = p.hasCurrentRootToken
	}
	return nil
}

// configureClientTLS makes the TLS settings for clients.
func (p *Process) configureClientTLS() error {
	switch o := &p.options; {
	case p.Identity.Name != p.Self.Name || trust.RoleOf(p.Self.Name) != p.Self.Role:
		return fmt.Errorf("--tls-cert: it is %s's, and this is a %s named %s", p.Identity.Name, p.Self.Role, p.Self.Name)
	case p.Self.Role == view.Coordinator:
		// Only here are callers asked for a certificate: at a gateway, a browser would prompt its user for one.
		p.clientTLS = p.Identity.ServerConfigWithPeers()
		p.Mux.Preauthorized = fromGateway
	case o.PublicCert == "":
		p.clientTLS = p.Identity.ServerConfig()
	default:
		public, err := trust.LoadCertificate(o.PublicCert, o.PublicKey)
		if err != nil {
			return fmt.Errorf("--public-cert: %w", err)
		}
		public.Log = p.Log
		p.clientTLS = p.Identity.ServerConfig(public)
	}
	return nil
}

func fromGateway(r *http.Request) bool { return trust.RoleOf(trust.PeerName(r.TLS)) == view.Gateway }

// CoordinatorCredentials returns what a gateway presents to the coordinators' API: its certificate, or else the root token.
func (p *Process) CoordinatorCredentials() (token string, security *tls.Config) {
	if p.Identity != nil {
		return "", p.Identity.PeerConfig(view.Coordinator)
	}
	return p.rootToken, nil
}

// Without TLS a gateway shows the root token to the coordinators. When an operator replaces it, the nodes restart one by one, so both
// ends read their files again rather than lose each other meanwhile.

// CurrentRootToken returns what a gateway without a certificate now has in its file, or none.
func (p *Process) CurrentRootToken() (token string) {
	if p.Identity == nil {
		token, _, _ = access.ReadRoot(p.options.RootTokenFile)
	}
	return token
}

func (p *Process) hasCurrentRootToken(r *http.Request) bool {
	token, isBearer := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if !isBearer {
		return false
	}
	_, digest, err := access.ReadRoot(p.options.RootTokenFile)
	return err == nil && access.DigestOf(token) == digest
}

// CheckExposure refuses an address beyond loopback, unless the node is protected or told that it need not be.
func (p *Process) CheckExposure(address string) error {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil || resolved.IP.IsLoopback() || p.options.InsecureNetwork || p.Identity != nil && !p.Mux.Keyring().Disabled() {
		return err
	}
	return fmt.Errorf("%s can be reached from other machines: give --tls-cert and --root-token-file "+
		"(\"gridline certs\" makes them), or --insecure-network to do without", address)
}

// listen binds the address that a flag gives.
func (p *Process) listen(flag, address string) (l net.Listener, err error) {
	if err = p.CheckExposure(address); err == nil {
		l, err = net.Listen("tcp", cmp.Or(address, "127.0.0.1:0"))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	return l, nil
}

// ListenForClients binds a further port, with TLS if the node has it.
func (p *Process) ListenForClients(flag, address string) (net.Listener, error) {
	l, err := p.listen(flag, address)
	if err != nil || p.clientTLS == nil {
		return l, err
	}
	return tls.NewListener(access.UnderTLSListener{Listener: l}, p.clientTLS), nil
}

// viewWatcher wraps a role, and passes each change of the view on to the process's keyring, mesh and neighbours.
type viewWatcher struct {
	node.Role
	process    *Process
	neighbours *neighbours // nil except at a station
	started    bool        // the first view has been applied
}

func (w *viewWatcher) ApplyView(now node.Now, v *view.View, u *view.Update) {
	if !w.started || len(u.Records.Put)+len(u.Records.Drop) > 0 {
		w.process.Mux.Keyring().ApplyView(v.Records)
	}
	for name, n := range u.Nodes.Put {
		w.process.coordinators.learn(name, n.Address)
		if w.process.fencesOldIncarnationsOf(n) {
			w.process.mesh.SetIncarnation(name, n.Incarnation)
		}
	}
	if w.neighbours != nil && (!w.started || len(u.Nodes.Put)+len(u.Nodes.Drop)+len(u.Groups.Put) > 0) {
		w.neighbours.applyView(v)
	}
	w.started = true
	w.Role.ApplyView(now, v, u)
}

// maySend reports whether a node of some role may send a message. It limits the harm that a
// stolen node can do to that of its role: a station cannot forge answers, or ask for them.
func maySend(from view.Role, m wire.Message) bool {
	switch m.(type) {
	case *wire.Heartbeat:
		return true
	case *wire.CentreTime, *wire.Grant, *wire.ViewUpdate:
		return from == view.Coordinator
	case *wire.DirectoryReply, *wire.CityReply:
		return from == view.Merger || from == view.Coordinator
	case *wire.SubscribeAnswers, *wire.ReplayRequest, *wire.CellSpeedsRequest, *wire.BlockRequest, *wire.SubscribeTables, *wire.TableAck:
		return from == view.Gateway
	case *wire.Answers, *wire.ReplayReply, *wire.CellSpeedsReply, *wire.BlockReply, *wire.QueryUsages, *wire.TablePiece, *wire.Panes, *wire.PanesRequest, *wire.WindowsRequest, *wire.WindowsReply, *wire.SubscribeFrames, *wire.Orders, *wire.FetchRequest, *wire.PartnerAlive, *wire.FrameAck:
		return from == view.Merger
	case *wire.Delivery, *wire.SpeculativeFrame, *wire.ConfirmFrame, *wire.FetchReply:
		return from == view.Station || from == view.Merger
	}
	return from == view.Station
}

// fencesOldIncarnationsOf reports whether the mesh is to refuse earlier processes of a node. Coordinators fence
// each other in etcd, and stations by their epochs, and a superseded one must be able to connect in order to be told to stop.
func (p *Process) fencesOldIncarnationsOf(n view.Node) bool {
	amongStations := n.Role == view.Station && p.Self.Role == view.Station && n.Name != p.Self.Name
	return n.Role != view.Coordinator && !amongStations
}
