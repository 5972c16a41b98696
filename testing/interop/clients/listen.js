// ethers and viem listen for a contract's events, each over HTTP and over WebSocket. This prints a line for each event:
// who heard it, and its topic. listeners_test.go runs it.

import { JsonRpcProvider, WebSocketProvider } from 'ethers'
import * as viem from 'viem'

const [url, address] = process.argv.slice(2)
const socketUrl = url.replace('http', 'ws')
const pollingInterval = 100

const print = (listener) => (log) => console.log(listener, log.topics[0])

function watch(transport, onLog) {
  const client = viem.createPublicClient({ transport, pollingInterval })
  client.watchEvent({ address, onLogs: (logs) => logs.forEach(onLog), onError: (error) => console.error(error.message) })
}

// This is the only way in which ethers tells of a poll that has failed.
process.on('unhandledRejection', (error) => {
  console.error(error.message)
  console.log('ethers/http', viem.zeroHash)
})

await new JsonRpcProvider(url, undefined, { pollingInterval }).on({ address }, print('ethers/http'))
await new WebSocketProvider(socketUrl).on({ address }, print('ethers/ws'))
watch(viem.http(url), print('viem/http'))
watch(viem.webSocket(socketUrl), print('viem/ws'))
