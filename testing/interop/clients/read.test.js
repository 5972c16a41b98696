// viem and ethers, with their ordinary calls, against a Larkspur node and a geth node that hold the
// same state; and Larkspur's proofs, checked by EthereumJS. clients_test.go starts the nodes.

import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'

import { verifyMerkleProof } from '@ethereumjs/mpt'
import { createAccountFromRLP } from '@ethereumjs/util'
import { JsonRpcProvider } from 'ethers'
import * as viem from 'viem'

const setting = JSON.parse(readFileSync(process.env.SETTING))
const samples = setting.samples.map(({ address, slots }) => ({ address, slots: slots ?? [] }))

const viemAt = (url, options) => viem.createPublicClient({ transport: viem.http(url, options) })

/** Everything that one client can read of every sample, asked for all at once. */
const readAll = (account, slot) =>
  Promise.all(
    samples.flatMap(({ address, slots }) => [...account(address), ...slots.map((key) => slot(address, key))]),
  )

const readWithViem = (client, at) =>
  readAll(
    (address) => ['getBalance', 'getTransactionCount', 'getCode'].map((call) => client[call]({ address, ...at })),
    (address, slot) => client.getStorageAt({ address, slot, ...at }),
  )

const readWithEthers = (provider, at) =>
  readAll(
    (address) => ['getBalance', 'getTransactionCount', 'getCode'].map((call) => provider[call](address, at)),
    (address, slot) => provider.getStorage(address, slot, at),
  )

for (const batch of [false, true]) {
  test(`viem reads what it reads from geth, ${batch ? 'in batches' : 'call by call'}`, async () => {
    const [ours, theirs] = [setting.larkspur, setting.geth].map((url) => viemAt(url, { batch }))
    assert.equal(await ours.getChainId(), await theirs.getChainId())
    assert.equal(await ours.getBlockNumber(), await theirs.getBlockNumber())
    for (const at of [{}, { blockNumber: 1n }]) {
      assert.deepEqual(await readWithViem(ours, at), await readWithViem(theirs, at))
    }
  })
}

test('ethers finds the network and reads what it reads from geth, in batches', async (t) => {
  const [ours, theirs] = [setting.larkspur, setting.geth].map((url) => new JsonRpcProvider(url))
  t.after(() => [ours, theirs].forEach((provider) => provider.destroy()))
  assert.equal((await ours.getNetwork()).chainId, (await theirs.getNetwork()).chainId)
  const [ourHead, theirHead] = await Promise.all([ours.getBlock('latest'), theirs.getBlock('latest')])
  assert.deepEqual([ourHead.number, ourHead.stateRoot], [theirHead.number, theirHead.stateRoot])
  for (const at of [undefined, 1]) {
    assert.deepEqual(await readWithEthers(ours, at), await readWithEthers(theirs, at))
  }
  assert.deepEqual(await readWithEthers(ours, ourHead.hash), await readWithEthers(theirs, theirHead.hash))
})

/** The value that a proof gives for a key under a root, or null if it shows that there is none. */
async function proven(root, key, proof) {
  if (root === viem.keccak256(viem.toRlp('0x'))) return null
  assert.equal(viem.keccak256(proof[0]), root)
  return verifyMerkleProof(viem.toBytes(viem.keccak256(key)), proof.map((node) => viem.toBytes(node)))
}

test('EthereumJS verifies our proofs of accounts and slots, and of their absence', async () => {
  const client = viemAt(setting.larkspur)
  const { stateRoot, number } = await client.getBlock()
  const seen = new Set()
  for (const { address, slots } of samples) {
    const answer = await client.getProof({ address, storageKeys: slots, blockNumber: number })
    const leaf = await proven(stateRoot, address, answer.accountProof)
    seen.add(leaf ? 'account' : 'no account')
    if (!leaf) {
      assert.deepEqual([answer.nonce, answer.balance], [0, 0n])
      continue
    }
    const account = createAccountFromRLP(leaf)
    assert.deepEqual(
      [BigInt(answer.nonce), answer.balance, answer.storageHash, answer.codeHash],
      [account.nonce, account.balance, viem.toHex(account.storageRoot), viem.toHex(account.codeHash)],
    )
    assert.equal(answer.storageProof.length, slots.length)
    for (const [i, { value, proof }] of answer.storageProof.entries()) {
      const leaf = await proven(answer.storageHash, slots[i], proof)
      seen.add(leaf ? 'slot' : 'no slot')
      assert.equal(value, leaf ? BigInt(viem.fromRlp(leaf, 'hex')) : 0n)
    }
  }
  assert.deepEqual(seen, new Set(['account', 'no account', 'slot', 'no slot']))
})

test('the calls that clients make on the way are answered', async () => {
  const [ours, theirs] = [setting.larkspur, setting.geth].map((url) => viemAt(url))
  assert.equal(await ours.request({ method: 'net_version' }), await theirs.request({ method: 'net_version' }))
  assert.match(await ours.request({ method: 'web3_clientVersion' }), /larkspur/i)
  assert.equal(await ours.request({ method: 'eth_syncing' }), false)
})

test('an unsupported method gets the standard error', async () => {
  await assert.rejects(viemAt(setting.larkspur).request({ method: 'debug_traceCall', params: [] }), viem.MethodNotFoundRpcError)
})

test('a block that the node does not hold gets an error, never a default value', async () => {
  const client = viemAt(setting.larkspur, { retryCount: 0 })
  await assert.rejects(client.getBalance({ address: samples[0].address, blockNumber: 1_000_000n }))
})

test('a block or a transaction that does not exist is null to ethers, as it is from geth', async (t) => {
  for (const provider of [setting.larkspur, setting.geth].map((url) => new JsonRpcProvider(url))) {
    t.after(() => provider.destroy())
    assert.equal(await provider.getBlock(viem.keccak256('0x01')), null)
    assert.equal(await provider.getBlock(1_000_000), null)
    assert.equal(await provider.getTransactionReceipt(viem.keccak256('0x01')), null)
  }
})

test('viem installs, polls and removes a block filter', async () => {
  const client = viemAt(setting.larkspur, { retryCount: 0 })
  const filter = await client.createBlockFilter()
  assert.deepEqual(await client.getFilterChanges({ filter }), [])
  assert.equal(await client.uninstallFilter({ filter }), true)
  await assert.rejects(client.getFilterChanges({ filter }), /filter not found/)
})
