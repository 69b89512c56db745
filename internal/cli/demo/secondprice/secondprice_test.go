package secondprice

import (
	"reflect"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestSettle(t *testing.T) {
	first, second := network.Identity{1}, network.Identity{2}
	newBid := func(trader network.Identity, payload string) client.OpenedBid {
		return client.OpenedBid{Trader: trader, Payload: []byte(payload)}
	}
	for name, test := range map[string]struct {
		bids     []client.OpenedBid
		expected *Sale
	}{
		"no bids":           {nil, nil},
		"below the reserve": {[]client.OpenedBid{newBid(first, "99")}, nil},
		"one bid":           {[]client.OpenedBid{newBid(first, "500")}, &Sale{first, 500, 100}},
		"second price":      {[]client.OpenedBid{newBid(first, "300"), newBid(second, "500")}, &Sale{second, 500, 300}},
		"tie":               {[]client.OpenedBid{newBid(second, "500"), newBid(first, "500")}, &Sale{second, 500, 500}},
		"own lower bid":     {[]client.OpenedBid{newBid(first, "500"), newBid(first, "400"), newBid(second, "200")}, &Sale{first, 500, 200}},
		"bad payloads":      {[]client.OpenedBid{newBid(second, "-1"), newBid(second, "99999999999999999999"), {Invalid: true}, newBid(first, "150")}, &Sale{first, 150, 100}},
	} {
		if sale := Settle(test.bids, 100); !reflect.DeepEqual(sale, test.expected) {
			t.Errorf("%s: sale is %+v, expected %+v", name, sale, test.expected)
		}
	}
}
