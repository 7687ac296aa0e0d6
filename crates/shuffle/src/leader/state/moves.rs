//! Moving shards to members that have joined a running gang (journal 1321).
//!
//! To the protocol a move is a loss: the old ownership ends, and readers send the new owner what
//! they have kept. So shards move only while the readers keep all that has been read.

use gridshift_events::Event;
use tokio::time::Instant;

use super::{
    Leader,
    assign::{OwnerCandidate, assign_shards},
};

/// An owner gives shards away only if its remaining work exceeds a fair share by this factor.
const MIN_EXCESS: f64 = 1.25;

impl Leader {
    /// Gives members that have owned nothing their fair share, from owners that have more.
    pub(super) fn move_shards(&mut self, now: Instant) {
        // Owners are not the limit of a gang that waits for its store.
        let may_gain = !self.queue.is_empty() && self.summary.mostly_waits_for_store != Some(true);
        if !may_gain || self.open_shards() > 0 || self.has_unrouted_shards {
            return;
        }
        let candidates = self.candidates().filter(|(_, candidate)| !candidate.is_last_resort);
        let (mut takers, owners): (Vec<_>, Vec<_>) =
            candidates.partition(|(_, candidate)| candidate.owned_elements == 0);
        // A member that has lost its shards once may lose them again.
        takers.retain(|(peer, _)| !self.ownerships.past_owners.contains(&peer.id));
        let throughput = |members: &[(_, OwnerCandidate)]| {
            members.iter().map(|(_, member)| member.throughput as f64).sum::<f64>()
        };
        let owned: u64 = owners.iter().map(|(_, owner)| owner.owned_elements).sum();
        let fair_load = owned as f64 / (throughput(&takers) + throughput(&owners));

        let (mut moved, mut room) = (Vec::new(), fair_load * throughput(&takers));
        for (peer, owner) in &owners {
            let report = self.members.get(peer.id).and_then(|member| member.report.as_ref());
            let (mut kept, fair) =
                (owner.owned_elements as f64, fair_load * owner.throughput as f64);
            // Receiving a shard is taken to be half of the work, and finishing it the other half.
            let remaining = kept - report.map_or(0.0, |report| report.held_elements as f64) / 2.0;
            if room <= 0.0 || remaining < MIN_EXCESS * fair {
                continue;
            }
            for shard in self.ownerships.shards_of(peer.id).into_iter().rev() {
                let elements = self.ownerships.elements(shard) as f64;
                if kept - elements >= fair && elements <= room {
                    (kept, room) = (kept - elements, room - elements);
                    moved.push(shard);
                }
            }
        }
        if moved.is_empty() || !self.do_readers_keep_all() {
            return;
        }
        moved.sort_unstable();
        let (peers, candidates): (Vec<_>, _) = takers.into_iter().unzip();
        let assigned = assign_shards(moved, &self.ownerships.shard_sizes, candidates);
        if !assigned.is_empty() {
            Event::ShardsAssigned { shards: assigned.len(), deferred: 0 }.emit();
            self.ownerships.release(&assigned.keys().copied().collect::<Vec<_>>());
            self.offer(assigned, &peers);
            self.reset_paces(false);
            self.begin_round(now);
        }
    }

    /// Takes half of the shards from each owner that cannot keep up although it gets nothing to read.
    pub(super) fn relieve_owners(&mut self, now: Instant) {
        let Some(batches) = self.batches_of_every_shard else { return };
        if self.queue.unread() * 10 < batches || self.open_shards() > 0 || self.has_unrouted_shards {
            return;
        }
        let patience = std::time::Duration::from_secs_f64(gridshift_runtime::knob("SHED", 1e6));
        let overloaded = self.members.active().filter(|member| {
            member.backlog_since.is_some_and(|since| now - since > patience)
                && member.batches_being_read() == 0
                && member.lag.zip(self.summary.max_lag).is_some_and(|(lag, max)| lag > max + f64::from(self.summary.cores) * gridshift_runtime::knob("GAP", 0.5))
        });
        let mut moved = Vec::new();
        let overloaded: Vec<_> = overloaded.map(|member| member.peer.id).collect();
        for &node in &overloaded {
            let shards = self.ownerships.shards_of(node);
            if shards.iter().any(|shard| self.moved.contains(shard)) { continue; }
            moved.extend(&shards[shards.len() / 2..]);
        }
        if moved.is_empty() || !self.do_readers_keep_all() {
            return;
        }
        let mut rates: Vec<_> = self.members.active().filter_map(|member| member.lag).collect();
        rates.sort_by(f64::total_cmp);
        let median = rates[rates.len() / 2];
        let keeps_up = |node| self.members.get(node).is_some_and(|member| member.lag.is_some_and(|lag| lag <= median));
        let (peers, candidates): (Vec<_>, _) = self.candidates().filter(|(peer, _)| keeps_up(peer.id) && !self.relieved.contains(&peer.id)).unzip();
        let assigned = assign_shards(moved, &self.ownerships.shard_sizes, candidates);
        if !assigned.is_empty() {
            eprintln!("DIAG shed {:?} to {:?}", overloaded.iter().map(|&n| self.members.get(n).unwrap().peer.address.to_string()).collect::<Vec<_>>(), assigned.values().map(|&(at, _)| peers[at].address.to_string()).collect::<Vec<_>>());
            self.moved.extend(assigned.keys());
            self.relieved.extend(&overloaded);
            for node in overloaded {
                self.members.get_mut(node).unwrap().backlog_since = None;
            }
            self.ownerships.release(&assigned.keys().copied().collect::<Vec<_>>());
            self.offer(assigned, &peers);
            self.reset_paces(false);
            self.begin_round(now);
        }
    }

    pub(super) fn diag(&mut self, now: Instant) {
        if now - self.diag_at < std::time::Duration::from_secs(2) { return; }
        self.diag_at = now;
        let t = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        let rows: Vec<String> = self.members.all().iter().filter_map(|m| {
            let r = m.report.as_ref()?;
            let owned = self.ownerships.owned_elements(m.peer.id);
            Some(format!("{},{},{:.3},{},{},{},{},{},{},{},{}", m.peer.address, self.ownerships.shards_of(m.peer.id).len(), r.held_elements as f64 / owned.max(1) as f64, r.reading.len(), r.delivering.len(), r.costs.input_chunks, r.costs.bytes_sent >> 20, r.costs.bytes_spilled >> 20, u8::from(m.backlog_since.is_some()), u8::from(!m.is_active()) + 2 * u8::from(m.is_overdue()), u8::from(r.keeps_all)))
        }).collect();
        eprintln!("DIAG {t:.1} {} {} {} {}", self.queue.len(), self.round.number, self.receipts.len(), rows.join(" "));
    }

    /// Whether a new owner could get all that has been read so far without another read.
    pub(super) fn do_readers_keep_all(&self) -> bool {
        let keeps_all = |reader| {
            let member = self.members.get(reader).filter(|member| member.is_awaited());
            member.and_then(|member| member.report.as_ref()).is_some_and(|report| report.keeps_all)
        };
        let busy = self.members.active().filter(|member| !member.in_hand.is_empty());
        busy.map(|member| member.peer.id).chain(self.queue.readers()).all(keeps_all)
    }
}
