package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/pinnedtls"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// MaxOpeners is the largest number of openers that one client drives.
const MaxOpeners = 1024

// Opener is a running "tuvalo opener run".
type Opener struct {
	// URL is https://HOST:PORT.
	URL string `json:"url"`
	// Identity is that of the opener's key. It takes the place of a certificate authority.
	Identity network.Identity `json:"identity"`
}

// OpenerList is the contents of a file of openers.
type OpenerList struct {
	Openers []Opener `json:"openers"`
}

// LoadOpeners reads an OpenerList from a JSON file, for Options.Openers.
func LoadOpeners(path string) ([]Opener, error) {
	var list OpenerList
	data, err := os.ReadFile(path)
	if err == nil {
		err = network.DecodeJSON(data, &list)
	}
	if err == nil && list.Openers == nil {
		err = errors.New(`the list "openers" is missing`)
	}
	if err == nil {
		err = checkOpeners(list.Openers)
	}
	if err != nil {
		return nil, fmt.Errorf("openers file %s: %w", path, err)
	}
	return list.Openers, nil
}

func checkOpeners(openers []Opener) error {
	if len(openers) > MaxOpeners {
		return fmt.Errorf("%d openers are listed, limit %d", len(openers), MaxOpeners)
	}
	hosts := map[string]bool{}
	for index, opener := range openers {
		parsed, err := url.Parse(opener.URL)
		switch {
		case err != nil || parsed.Scheme != "https" || parsed.Hostname() == "" || parsed.RequestURI() != "/" || parsed.Fragment != "":
			err = fmt.Errorf("url is %q, expected https://HOST:PORT", opener.URL)
		case hosts[parsed.Host]:
			err = fmt.Errorf("url %s is listed twice", opener.URL)
		case opener.Identity == network.Identity{}:
			err = errors.New(`identity is missing; "tuvalo key show" prints it`)
		default:
			hosts[parsed.Host], err = true, opener.Identity.Validate()
		}
		if err != nil {
			return fmt.Errorf("opener %d: %w", index+1, err)
		}
	}
	return nil
}

// connectOpeners prepares connections on which exchangeKey authenticates the client. They open on first use.
func (c *Client) connectOpeners(holder Credential) (endpoints []*endpoint, err error) {
	certificate, err := pinnedtls.CreateCertificate(holder.Key, holder.SignedGrant)
	if err != nil {
		return nil, err
	}
	for _, opener := range c.options.Openers {
		isListed := func(identity network.Identity) bool { return identity == opener.Identity }
		pool := newEndpointPool(c.GetChain, Options{
			TLS:  pinnedtls.CreateConfig(certificate, "the one that the list of openers has for this URL", isListed),
			Dial: c.options.Dial,
			// Openers are beside the client, so a proxy to the outside does not apply.
			Proxy: func(*http.Request) (*url.URL, error) { return nil, nil },
		})
		context.AfterFunc(c.lifetime, pool.httpClient.CloseIdleConnections)
		node := pool.getEndpoint(network.Member{Name: opener.URL, URL: opener.URL, Identity: opener.Identity})
		node.transport.isPinned = true
		endpoints = append(endpoints, node)
	}
	return endpoints, nil
}
