package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/nodepool"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// GetNodeStatus asks the named node for its own status. It makes one attempt, and needs no leader.
func (c *Client) GetNodeStatus(ctx context.Context, name string) (*apiv1.NodeStatus, error) {
	nodes := c.credentials.GetProfile().Nodes
	index := findNode(nodes, name)
	if index < 0 {
		return nil, fmt.Errorf("node %q is unknown: the members are %v", name, listNames(nodes))
	}
	var status *apiv1.NodeStatus
	err := c.callNode(nodes[index], c.credentials.GetNodeClientTLS(name),
		func(service apiv1connect.AdminServiceClient) (err error) {
			status, err = getNodeStatus(ctx, service)
			return err
		})
	return status, err
}

// AddNode creates the home outputDirectory/NAME of a new node and admits the node. An interrupted call can be repeated.
func (c *Client) AddNode(ctx context.Context, node pki.Node, outputDirectory string) error {
	return c.ReplaceNode(ctx, "", node, outputDirectory)
}

// ReplaceNode is AddNode that first removes the node oldName, whose name and addresses the new node may have.
func (c *Client) ReplaceNode(ctx context.Context, oldName string, node pki.Node, outputDirectory string) error {
	members, err := c.refreshMembers(ctx)
	if err != nil {
		return err
	}
	home := filepath.Join(outputDirectory, node.Name)
	isRepeated := c.isUnusedHome(home, node)
	if oldName != "" && !isRepeated && findNode(members, oldName) < 0 {
		return fmt.Errorf("node %q is not a member: the members are %v", oldName, listNames(members))
	}
	members = append(slices.DeleteFunc(members, func(member pki.Node) bool {
		return member.Name == oldName || isRepeated && member == node
	}), node)
	if err := validateNodes(members); err != nil {
		return fmt.Errorf("the new node conflicts with a member or is invalid: %w", err)
	}
	if !isRepeated {
		authority, err := pki.OpenAuthority(c.home)
		if err != nil {
			return err
		}
		profile := pki.Profile{Nodes: members, AddressChanges: c.credentials.GetProfile().AddressChanges}
		if profile.ResolveNode(node) != node {
			return fmt.Errorf("node %q was moved away from %s: choose another name or other ports", node.Name,
				node.ClientAddress)
		}
		err = createHomes(outputDirectory, []string{node.Name}, func(name, home string) error {
			return saveNodeHome(authority, home, name, profile, c.credentials.GetRevocationList())
		})
		if err != nil {
			return err
		}
	}
	if oldName != "" {
		if err := c.removeMember(ctx, oldName); err != nil {
			return err
		}
	}
	request := &apiv1.AddNodeRequest{Name: node.Name, ClientAddress: node.ClientAddress, PeerAddress: node.PeerAddress}
	return changeMembership(ctx, c, apiv1connect.AdminServiceClient.AddNode, request, &request.BaseMembershipIndex)
}

// RemoveNode removes the named node from the cluster.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	members, err := c.refreshMembers(ctx)
	if err != nil {
		return err
	}
	if findNode(members, name) < 0 {
		return fmt.Errorf("node %q is not a member: the members are %v", name, listNames(members))
	}
	return c.removeMember(ctx, name)
}

func (c *Client) removeMember(ctx context.Context, name string) error {
	request := &apiv1.RemoveNodeRequest{Name: name}
	return changeMembership(ctx, c, apiv1connect.AdminServiceClient.RemoveNode, request, &request.BaseMembershipIndex)
}

// RenewCertificates renews the administrator's certificate and that of every node, without a restart and also after
// they have expired. It returns the nodes that it renewed, and an error that names the others.
func (c *Client) RenewCertificates(ctx context.Context) ([]string, error) {
	authority, err := pki.OpenAuthority(c.home)
	if err != nil {
		return nil, err
	}
	nodes := c.credentials.GetProfile().Nodes
	if err := c.reissueOwnCertificate(); err != nil {
		return nil, err
	}
	var renewedNames []string
	var failures error
	for _, node := range nodes {
		err := c.callNode(node, c.credentials.GetExpiredNodeClientTLS(node.Name),
			func(service apiv1connect.AdminServiceClient) error {
				return renewNodeCertificate(ctx, service, authority, node)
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

func renewNodeCertificate(
	ctx context.Context, service apiv1connect.AdminServiceClient, authority *pki.Authority, node pki.Node,
) error {
	status, err := getNodeStatus(ctx, service)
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

// isUnusedHome reports whether home is what an earlier AddNode created for node, and has never been started.
func (c *Client) isUnusedHome(home string, node pki.Node) bool {
	credentials, err := pki.OpenRoleCredentials(home, pki.RoleNode)
	if err != nil {
		return false
	}
	_, err = os.Stat(pki.GetStateDirectory(home))
	return os.IsNotExist(err) && credentials.GetAuthorityID() == c.credentials.GetAuthorityID() &&
		credentials.GetIdentity().Name == node.Name && slices.Contains(credentials.GetProfile().Nodes, node)
}

// refreshMembers returns the current members and stores them in the administrator's home.
func (c *Client) refreshMembers(ctx context.Context) ([]pki.Node, error) {
	overview, err := c.GetOverview(ctx)
	if err != nil {
		return nil, err
	}
	return decodeNodes(overview.GetMembers()), c.storeMembers(overview.GetMembers())
}

// changeMembership sends request with the index of the current membership in its field baseIndex, and repeats both steps
// after a conflict.
func changeMembership[Request any](
	ctx context.Context, c *Client,
	method nodepool.UnaryMethod[apiv1connect.AdminServiceClient, Request, apiv1.MembershipResponse],
	request *Request, baseIndex *uint64,
) error {
	for {
		current, err := callAdmin(ctx, c, apiv1connect.AdminServiceClient.GetRevision, &apiv1.GetRevisionRequest{})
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
	return nodepool.ExplainCertificateError(call(apiv1connect.NewAdminServiceClient(httpClient, "https://"+node.ClientAddress)))
}

func getNodeStatus(ctx context.Context, service apiv1connect.AdminServiceClient) (*apiv1.NodeStatus, error) {
	response, err := service.GetNodeStatus(ctx, connect.NewRequest(&apiv1.GetNodeStatusRequest{}))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}
