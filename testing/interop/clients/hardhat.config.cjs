// Hardhat runs only inside a project. tools_test.go names the node to fork on the command line.
// Hardhat knows the hard forks of public chains only, so it is told those of the test chain.
module.exports = {
  // Outside the project, so that no earlier run's cache answers in the node's place.
  paths: { cache: `${process.env.HOME}/hardhat-cache` },
  networks: { hardhat: { chains: { 1337: { hardforkHistory: { prague: 0 } } } } },
}
