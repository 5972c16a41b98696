// viem and ethers each send transactions through a node and wait for them, over HTTP and over WebSocket. Each also
// replaces a transaction that cannot be mined. senders_test.go runs this, and makes the blocks.

import assert from 'node:assert/strict'
import { JsonRpcProvider, Wallet, WebSocketProvider } from 'ethers'
import * as viem from 'viem'
import { privateKeyToAccount } from 'viem/accounts'

const [url, sourceUrl, key, to] = process.argv.slice(2)
const socketUrl = url.replace('http', 'ws')
const pollingInterval = 100
const data = '0x01'

// go-ethereum's pool takes this tip, and its miner does not.
const tooLow = { maxFeePerGas: 10n ** 10n, maxPriorityFeePerGas: 1n }
const enough = { maxFeePerGas: 10n ** 11n, maxPriorityFeePerGas: 10n ** 9n }

async function withViem(transport) {
  const client = viem.createWalletClient({ account: privateKeyToAccount(key), transport, pollingInterval })
  const reader = client.extend(viem.publicActions)
  const receipt = await reader.waitForTransactionReceipt({ hash: await client.sendTransaction({ to, data }) })
  assert.equal(receipt.logs.length, 1)

  const stuck = await client.sendTransaction({ to, data, ...tooLow })
  const { nonce } = await reader.getTransaction({ hash: stuck })
  const hash = await client.sendTransaction({ to, data, nonce, ...enough })
  assert.equal((await reader.waitForTransactionReceipt({ hash })).status, 'success')
  await assert.rejects(reader.getTransactionReceipt({ hash: stuck }), viem.TransactionReceiptNotFoundError)
}

async function withEthers(provider) {
  const wallet = new Wallet(key, provider)
  assert.equal((await (await wallet.sendTransaction({ to, data })).wait()).logs.length, 1)

  const stuck = await wallet.sendTransaction({ to, data, ...tooLow })
  const replacement = await wallet.sendTransaction({ to, data, nonce: stuck.nonce, ...enough })
  await assert.rejects(stuck.wait(), (error) => error.code === 'TRANSACTION_REPLACED' && error.hash === replacement.hash)

  // A wallet of the user's sends to its own node, and the page waits at ours.
  const { hash } = await new Wallet(key, new JsonRpcProvider(sourceUrl)).sendTransaction({ to, data })
  assert.equal((await provider.waitForTransaction(hash)).status, 1)
}

const uncached = { pollingInterval, cacheTimeout: -1 }
await withViem(viem.http(url))
await withViem(viem.webSocket(socketUrl))
await withEthers(new JsonRpcProvider(url, undefined, uncached))
await withEthers(new WebSocketProvider(socketUrl, undefined, uncached))
process.exit(0)
