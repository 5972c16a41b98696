package interop

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"larkspur/interop/larkspur"
)

func TestOldBlockHashesComeFromTheStateOfAChainThatRecordsThem(tt *testing.T) {
	// It returns the hashes of the last 256 blocks, newest first.
	const readAll = "0x5f5b806001014303408160051b5260010180610100116001576120005ff3"
	t := begin(tt)
	chain := t.startGeth(littleState)
	var hashes []byte
	var head *types.Header
	for range 260 {
		head = t.mine(chain, 1)
		hashes = append(head.ParentHash.Bytes(), hashes...)
	}
	var isSynced atomic.Bool
	source := t.sourceWith(chain, func(call string, _ http.ResponseWriter) string {
		forHead := strings.Count(call, "latest") + strings.Count(call, hexutil.EncodeBig(head.Number))
		if isSynced.Load() && strings.Count(call, "eth_getBlockByNumber") > forHead {
			t.Errorf("it took the source's word: %s", call)
		}
		return call
	})
	node := t.startNode(t.followerOf(chain, source))
	t.await(node, larkspur.SyncedAt(head.Root))
	isSynced.Store(true)
	t.equal("the hashes", t.callOn(node.RPC, "eth_call", fields{"data": readAll}).Result, hexutil.Bytes(hashes[:256*32]))
	var block struct{ Hash common.Hash }
	t.check(node.RPC.CallContext(t.ctx, &block, "eth_getBlockByNumber", hexutil.Uint64(head.Number.Uint64()-259), false))
	t.equal("an older block", block.Hash, common.Hash(hashes[258*32:]))
}
