//! A budget for the processor time that peers make us spend on what we did not ask for. A node
//! has one for handshakes, and one for gossip, requests and signature checks.
//!
//! Such time is a debt of the peer's host and of its subnet, which outlasts the connection. All debts
//! together are paid off at a fixed rate, in equal shares, and what one debtor does not need goes to
//! the others. So a network on one address has the whole budget, and attackers have no more than
//! that between them, however many subnets they own. It has no clock of its own.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::Duration;

use larkspur_wire::{Host, Subnet};

use crate::census::MAX_ADDRESSES;

/// Debts are paid off at one part in this many of a core. That is 250 handshakes or 50,000 small
/// messages a second, and it leaves most of even one core for syncing.
const CORE_DIVISOR: u32 = 4;

/// What a host may owe without being slowed: a handshake for every slot that a node has, at once.
const HOST_ALLOWANCE: Duration = Duration::from_millis(250);

/// A debt grows to this many allowances at most, so that a host which stops misbehaving, or whose
/// address has passed to someone else, is soon served again.
const MAX_ALLOWANCES: u32 = 8;

/// What a subnet may owe: more than one host can, so that one host cannot slow its neighbours.
const SUBNET_ALLOWANCE: Duration = HOST_ALLOWANCE.saturating_mul(MAX_ALLOWANCES + 1);

/// How often debts are paid off. Each time they are all sorted.
pub(super) const REPAYMENT_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct CpuBudget {
    hosts: HashMap<Host, Duration>,
    subnets: HashMap<Subnet, Duration>,
    repaid_at: Duration,
}

impl CpuBudget {
    pub(super) fn charge(&mut self, now: Duration, host: Host, cost: Duration) {
        self.repay(now);
        let owed = self.hosts.entry(host).or_default();
        let cost = cost.min(HOST_ALLOWANCE * MAX_ALLOWANCES - *owed);
        *owed += cost;
        let owed = self.subnets.entry(host.subnet()).or_default();
        *owed = (*owed + cost).min(SUBNET_ALLOWANCE * 2);
    }

    /// Takes back part of a charge.
    pub(super) fn refund(&mut self, host: Host, amount: Duration) {
        for owed in
            self.hosts.get_mut(&host).into_iter().chain(self.subnets.get_mut(&host.subnet()))
        {
            *owed = owed.saturating_sub(amount);
        }
    }

    /// Whether `host`, or its subnet, owes more than its allowance.
    pub(super) fn is_overdrawn(&mut self, now: Duration, host: Host) -> bool {
        self.repay(now);
        self.hosts.get(&host).is_some_and(|owed| *owed > HOST_ALLOWANCE)
            || self.subnets.get(&host.subnet()).is_some_and(|owed| *owed > SUBNET_ALLOWANCE)
    }

    fn repay(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(self.repaid_at);
        if elapsed >= REPAYMENT_INTERVAL {
            self.repaid_at = now;
            repay(&mut self.hosts, elapsed / CORE_DIVISOR);
            repay(&mut self.subnets, elapsed / CORE_DIVISOR);
        }
    }
}

/// Takes `amount` off `debts` in equal shares. What a small debt leaves over goes to the larger.
/// The smallest debts are forgiven if there are too many.
fn repay<K: Eq + Hash>(debts: &mut HashMap<K, Duration>, mut amount: Duration) {
    let mut sorted: Vec<_> = debts.values_mut().collect();
    sorted.sort_unstable();
    for (debtors, owed) in (1..=sorted.len()).rev().zip(sorted) {
        let paid = (amount / debtors as u32).min(*owed);
        amount -= paid;
        *owed = if debtors > MAX_ADDRESSES { Duration::ZERO } else { *owed - paid };
    }
    debts.retain(|_, owed| !owed.is_zero());
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn host(subnet: u16, host: u16) -> Host {
        Host::of(Ipv6Addr::new(0x2001, 0xdb8, subnet, host, 0, 0, 0, 1).into())
    }

    /// For 100 s, every one of `greedy` spends what it may, while `honest` spends 1 ms a second and
    /// must never be overdrawn. Returns the seconds that the greedy spent in the second half.
    fn spend(greedy: &[Host], honest: Host) -> f64 {
        let (mut budget, mut spent) = (CpuBudget::default(), Duration::ZERO);
        for now in (0..2000).map(|step| REPAYMENT_INTERVAL * step) {
            for &host in greedy {
                while !budget.is_overdrawn(now, host) {
                    budget.charge(now, host, MS);
                    spent += MS * u32::from(now.as_secs() >= 50);
                }
            }
            budget.charge(now, honest, MS / 20);
            assert!(!budget.is_overdrawn(now, honest));
        }
        spent.as_secs_f64()
    }

    #[test]
    fn one_host_one_subnet_or_fifty_subnets_all_get_the_same_budget_and_slow_nobody_else() {
        let one_subnet: Vec<_> = (0..200).map(|n| host(1, n)).collect();
        let many_subnets: Vec<_> = (1..=50).map(|n| host(n, 0)).collect();
        for greedy in [&[host(1, 0)][..], &one_subnet, &many_subnets] {
            assert!((12.0..=12.6).contains(&spend(greedy, host(0, 0))));
        }
    }

    #[test]
    fn one_host_cannot_slow_its_neighbour_and_is_forgiven_in_seconds() {
        let mut budget = CpuBudget::default();
        (0..100).for_each(|_| budget.charge(Duration::ZERO, host(0, 1), Duration::from_secs(1)));
        assert!(budget.is_overdrawn(Duration::ZERO, host(0, 1)));
        assert!(!budget.is_overdrawn(Duration::ZERO, host(0, 2)));
        assert!(!budget.is_overdrawn(Duration::from_secs(8), host(0, 1)));
    }

    #[test]
    fn the_tables_are_bounded_and_keep_the_largest_debts() {
        let mut budget = CpuBudget::default();
        budget.charge(Duration::ZERO, host(0, 0), Duration::from_secs(1));
        (1..=u16::MAX).for_each(|n| budget.charge(Duration::ZERO, host(n, 0), MS));
        assert!(budget.is_overdrawn(REPAYMENT_INTERVAL, host(0, 0)));
        assert_eq!((budget.hosts.len(), budget.subnets.len()), (MAX_ADDRESSES, MAX_ADDRESSES));
    }
}
