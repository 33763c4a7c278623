package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// GetNodeStatus asks the named node for its own status. It makes one attempt, needs no leader, and accepts an expired certificate.
func (c *Client) GetNodeStatus(ctx context.Context, name string) (*apiv1.NodeStatus, error) {
	nodes := c.credentials.GetProfile().Nodes
	index := findNode(nodes, name)
	if index < 0 {
		return nil, fmt.Errorf("node %q is unknown: the members are %v", name, listNames(nodes))
	}
	var status *apiv1.NodeStatus
	err := c.callNode(nodes[index], c.credentials.GetExpiredNodeClientTLS(name),
		func(service apiv1connect.AdminServiceClient) (err error) {
			status, err = c.getNodeStatus(ctx, service)
			return err
		})
	return status, err
}

// RenewCertificates renews the administrator's certificate and that of every node, without a restart and also after
// they have expired. It returns the nodes that it renewed, and an error that names the others.
func (c *Client) RenewCertificates(ctx context.Context) ([]string, error) {
	if _, err := pki.OpenAuthority(c.home); err != nil {
		return nil, err
	}
	nodes, err := c.discoverMembers(ctx)
	if err != nil {
		return nil, err
	}
	authority, err := pki.OpenAuthority(c.home) // Its generation follows the list that the nodes have delivered.
	if err = cmp.Or(err, c.reissueOwnCertificate()); err != nil {
		return nil, err
	}
	var renewedNames []string
	var failures error
	for _, node := range nodes {
		err := c.callNode(node, c.credentials.GetExpiredNodeClientTLS(node.Name),
			func(service apiv1connect.AdminServiceClient) error {
				return c.renewNodeCertificate(ctx, service, authority, node)
			})
		if err != nil {
			failures = errors.Join(failures,
				fmt.Errorf("node %q is not renewed; repeat the command when it is reachable: %w", node.Name, err))
		} else {
			renewedNames = append(renewedNames, node.Name)
		}
	}
	return renewedNames, failures
}

// discoverMembers is refreshMembers without a leader, and with expired certificates. If no node serves, it returns the nodes that
// the home or any answering node knows.
func (c *Client) discoverMembers(ctx context.Context) ([]pki.Node, error) {
	nodes := c.credentials.GetProfile().Nodes
	for askedCount := 0; askedCount < len(nodes); {
		if err := c.renewUnusableCertificate(); err != nil {
			return nil, err
		}
		statuses := c.probeNodes(ctx, nodes[askedCount:], c.credentials.GetExpiredNodeClientTLS)
		if c.credentials.CheckOwnRevocation() != nil { // The handshakes have delivered a list that the home had missed.
			continue
		}
		askedCount = len(nodes)
		for _, status := range statuses {
			if status.GetCanServe() {
				return decodeNodes(status.GetMembers()), c.storeMembers(status.GetMembers())
			}
			for _, member := range decodeNodes(status.GetMembers()) {
				if findNode(nodes, member.Name) < 0 {
					nodes = append(slices.Clip(nodes), member)
				}
			}
		}
	}
	return nodes, nil
}

// probeNodes returns the status of each node, or nil where there is no answer. getTLS receives a node's name.
func (c *Client) probeNodes(ctx context.Context, nodes []pki.Node, getTLS func(name string) *tls.Config) []*apiv1.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
	defer cancel()
	statuses := make([]*apiv1.NodeStatus, len(nodes))
	var group sync.WaitGroup
	for i, node := range nodes {
		group.Go(func() {
			_ = c.callNode(node, getTLS(node.Name), func(service apiv1connect.AdminServiceClient) (err error) {
				statuses[i], err = c.getNodeStatus(ctx, service)
				return err
			})
		})
	}
	group.Wait()
	return statuses
}

func (c *Client) renewNodeCertificate(
	ctx context.Context, service apiv1connect.AdminServiceClient, authority *pki.Authority, node pki.Node,
) error {
	status, err := c.getNodeStatus(ctx, service)
	if err != nil {
		return err
	}
	certificate, err := x509.ParseCertificate(status.GetCertificate())
	if err != nil {
		return err
	}
	chain, err := authority.RenewNode(node.Name, getHost(node), certificate.PublicKey)
	if err != nil {
		return err
	}
	_, err = service.InstallCertificate(ctx, connect.NewRequest(&apiv1.InstallCertificateRequest{Chain: chain}))
	return err
}

// refreshMembers returns the current members and stores them in the administrator's home.
func (c *Client) refreshMembers(ctx context.Context) ([]pki.Node, error) {
	overview, err := c.GetShortOverview(ctx)
	if err != nil {
		return nil, err
	}
	return decodeNodes(overview.GetMembers()), c.storeMembers(overview.GetMembers())
}

// changeMembership sends request with the index of the current membership in its field baseIndex, and repeats both steps
// after a conflict. check, unless nil, runs between the two.
func changeMembership[Request any](
	ctx context.Context, c *Client,
	method nodepool.UnaryMethod[apiv1connect.AdminServiceClient, Request, apiv1.MembershipResponse],
	request *Request, baseIndex *uint64, check func() error,
) error {
	for {
		current, err := callAdmin(ctx, c, apiv1connect.AdminServiceClient.GetRevision, &apiv1.GetRevisionRequest{})
		if err == nil && check != nil {
			err = check()
		}
		if err != nil {
			return err
		}
		*baseIndex = current.GetMembershipIndex()
		response, err := callAdmin(ctx, c, method, request)
		if err == nil {
			return c.storeMembers(response.GetMembers())
		} else if apiv1.FindRefusal(err).GetCode() != apiv1.RefusalCode_REFUSAL_CODE_CONFLICT {
			return err
		}
	}
}

func (c *Client) storeMembers(members []*apiv1.NodeAddress) error {
	nodes := decodeNodes(members)
	if len(nodes) == 0 || slices.Equal(nodes, c.credentials.GetProfile().Nodes) {
		return nil
	}
	return c.credentials.UpdateProfile(func(profile *pki.Profile) { profile.Nodes = nodes })
}

// callNode gives call a connection of its own to one node.
func (c *Client) callNode(node pki.Node, config *tls.Config, call func(apiv1connect.AdminServiceClient) error) error {
	httpClient := nodepool.NewHTTPClient(config, c.dial)
	defer httpClient.CloseIdleConnections()
	return client.ExplainHandshakeError(call(apiv1connect.NewAdminServiceClient(httpClient, "https://"+node.ClientAddress)))
}

func (c *Client) getNodeStatus(ctx context.Context, service apiv1connect.AdminServiceClient) (*apiv1.NodeStatus, error) {
	pin, _, _ := c.credentials.GetPin() // A pin that cannot be stored is valid too.
	response, err := service.GetNodeStatus(ctx, connect.NewRequest(&apiv1.GetNodeStatusRequest{Pin: pin}))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}
