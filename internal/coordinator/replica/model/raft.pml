/* Raft with member changes that take effect when applied, suspension and snapshots. The assertions are the invariants. */

#define self nodes[me]

inline step_down(i) {
  if
  :: nodes[i].role == leader ->
     led_terms = led_terms & ~BIT(nodes[i].term);
     for (k : 0 .. NODES - 1) { terms[nodes[i].term].acknowledged[k] = 0 }
  :: nodes[i].role == candidate -> nodes[i].campaign_term = 0; nodes[i].campaign_log = 0; nodes[i].votes = 0
  :: else
  fi;
  nodes[i].role = follower; nodes[i].synced = 0; nodes[i].readers = 0
}

inline raise_term(new_term) {
  if
  :: new_term > self.term -> step_down(me); self.term = new_term; self.has_voted = 0
  :: else
  fi
}

inline learn_change(e) { self.known = (IS_BEFORE(self.known, e) -> e : self.known) }

/* The active followers are interchangeable, and so are the suspended ones. One of each suffices as the first candidate. */
#define IS_REPRESENTATIVE(i) (i <= 1 || i >= VOTERS - (SUSPENDED > 0))

inline start_campaign(t) {
  (campaign_count > 0 || IS_REPRESENTATIVE(me)) &&
  t <= MAX_TERM && t > self.term && t <= highest_term + 1 && campaign_count < MAX_CAMPAIGNS && COUNTS_FOR(me, me) &&
  (self.phase == verified || self.phase == catching_up && !HAS(VERIFIED_CANDIDATE)) ->
  printf("%d campaigns in term %d\n", me, t);
  raise_term(t);
  if
  :: self.campaign_term != t -> self.campaign_term = t; self.campaign_log = self.log; self.votes = BIT(me)
  :: else
  fi;
  self.role = candidate; self.has_voted = 1; campaign_count++;
  highest_term = (t > highest_term -> t : highest_term)
}

inline grant_vote(peer) {
  peer < NODES && peer != me && TAKES_PART(me) && nodes[peer].campaign_term >= self.term + self.has_voted &&
  nodes[peer].campaign_term > 0 && COUNTS_FOR(peer, me) &&
  !IS_BEFORE(nodes[peer].campaign_log, self.log) && !IS_BEFORE(nodes[peer].campaign_log, self.floor) ->
  printf("%d votes for %d\n", me, peer);
  raise_term(nodes[peer].campaign_term);
  self.has_voted = 1; nodes[peer].votes = nodes[peer].votes | BIT(me)
}

#define IS_LED_BY(t, i) (i < NODES && nodes[i].role == leader && nodes[i].term == t)

/* The leader of this node's term takes the acknowledgement for its own entry at the index of e. */
inline acknowledge_entry(e) {
  for (j : 0 .. NODES - 1) {
    for (k : 1 .. entry_count) {
      if
      :: IS_LED_BY(self.term, j) && COUNTS_FOR(j, me) && entries[k].term == self.term && INDEX(k) == INDEX(e) &&
         k > terms[self.term].acknowledged[me] -> terms[self.term].acknowledged[me] = k
      :: else
      fi
    }
  }
  skip
}

/* Any prefix of the log of any present or former leader can arrive. */
inline accept_entries(t, e) {
  t <= MAX_TERM && e > 0 && e <= entry_count && TAKES_PART(me) && t >= self.term && terms[t].has_leader &&
  !IS_LED_BY(t, me) && CONTAINS(terms[t].last_log, e) &&
  (!CONTAINS(self.log, e) || IS_IN(t, led_terms) && entries[e].term == t && e > terms[t].acknowledged[me]) ->
  printf("%d stores entry %d for the leader of term %d\n", me, e, t);
  raise_term(t); step_down(me);
  self.log = (CONTAINS(self.log, e) -> self.log : e);
  /* A change arrives together with the commit of the previous one. */
  value = entries[self.log].previous_change;
  if
  :: CONTAINS(committed, value) && IS_BEFORE(self.applied, value) -> self.applied = value; learn_change(value)
  :: else
  fi;
  acknowledge_entry(e)
}

/* A snapshot of any committed state can arrive, also from a former leader. */
inline install_snapshot(e) {
  SNAPSHOTS && e <= entry_count && TAKES_PART(me) && self.role == follower && CONTAINS(committed, e) &&
  !CONTAINS(self.log, e) ->
  printf("%d installs a snapshot at entry %d\n", me, e);
  self.log = e; self.applied = entries[e].change; learn_change(self.applied);
  acknowledge_entry(e)
}

inline sync_log() {
  self.role == leader && self.synced != self.log -> self.synced = self.log; printf("%d syncs its log\n", me)
}

inline apply_change() {
  self.phase != wiped && self.applied != entries[self.log].change && CONTAINS(committed, entries[self.log].change) ->
  self.applied = entries[self.log].change; learn_change(self.applied);
  printf("%d applies entry %d\n", me, self.applied)
}

#define parent   entries[self.log]
#define appended entries[entry_count]

inline append_entry() {
  entry_count++;
  appended.term = self.term; appended.prefix = parent.prefix | BIT(entry_count);
  appended.change = parent.change; appended.previous_change = parent.previous_change;
  appended.members = parent.members; appended.voters = parent.voters; appended.readmitted = parent.readmitted;
  appended.suspending = parent.suspending; appended.suspended = parent.suspended; appended.resuming = parent.resuming;
  appended.first_id_suspended = parent.first_id_suspended;
  self.log = entry_count; terms[self.term].last_log = entry_count;
  printf("%d appends entry %d\n", me, entry_count)
}

#define CAN_APPEND       (self.role == leader && entry_count < MAX_ENTRIES)
#define CAN_CHANGE(peer) (peer < NODES && peer != me && CAN_APPEND && (self.applied == parent.change || !HAS(ONE_CHANGE)))
/* With fewer voters, MAX_FAULTY nodes would be a quorum. */
#define CAN_SPARE(peer)  (COUNT(parent.voters & ~BIT(peer)) >= VOTERS - 1)

inline append_change() { append_entry(); appended.previous_change = appended.change; appended.change = entry_count }

inline advance_stage(peer) {
  SUSPENSION && CAN_CHANGE(peer) && IS_IN(peer, parent.members) &&
  2 * COUNT(parent.voters & ~INACTIVE(self.log) & ~BIT(peer)) > COUNT(parent.voters) ->
  append_change();
  if
  :: IS_IN(peer, appended.suspending) -> printf("  %d is suspended\n", peer);
     appended.suspending = appended.suspending ^ BIT(peer); appended.suspended = appended.suspended | BIT(peer)
  :: IS_IN(peer, appended.suspended) -> printf("  %d is resuming\n", peer);
     appended.suspended = appended.suspended ^ BIT(peer); appended.resuming = appended.resuming | BIT(peer)
  :: IS_IN(peer, appended.resuming) -> printf("  %d is active\n", peer); appended.resuming = appended.resuming ^ BIT(peer)
  :: else -> printf("  %d is suspending\n", peer); appended.suspending = appended.suspending | BIT(peer)
  fi;
  omittable = omittable | BIT(peer)
}

/* A new node is admitted in the same way. */
inline readmit_member(peer) {
  MEMBERSHIP && CAN_CHANGE(peer) && nodes[peer].phase == wiped && !IS_IN(peer, parent.readmitted) && CAN_SPARE(peer) ->
  append_change(); printf("  %d is a learner with a new ID\n", peer);
  appended.members = appended.members | BIT(peer); appended.voters = appended.voters & ~BIT(peer);
  appended.readmitted = appended.readmitted | BIT(peer);
  appended.first_id_suspended = appended.first_id_suspended | (appended.suspended & BIT(peer));
  appended.suspending = appended.suspending & ~BIT(peer); appended.suspended = appended.suspended & ~BIT(peer);
  appended.resuming = appended.resuming & ~BIT(peer);
  omittable = omittable | BIT(peer) * !HAS(LEARNER_REPORTS)
}

inline promote_member(peer) {
  MEMBERSHIP && CAN_CHANGE(peer) && IS_IN(peer, parent.members & ~parent.voters & ~INACTIVE(self.log)) ->
  append_change(); printf("  %d is a voter\n", peer);
  appended.voters = appended.voters | BIT(peer)
}

inline remove_member(peer) {
  MEMBERSHIP && CAN_CHANGE(peer) && IS_IN(peer, parent.members) && CAN_SPARE(peer) ->
  append_change(); printf("  %d is removed\n", peer);
  appended.members = appended.members & ~BIT(peer); appended.voters = appended.voters & ~BIT(peer);
  omittable = omittable | BIT(peer)
}

inline become_leader(i) {
  printf("%d leads term %d\n", i, nodes[i].term);
  assert(!terms[nodes[i].term].has_leader);
  for (k : 1 .. nodes[i].term) { assert(CONTAINS(nodes[i].log, terms[k].committed)) }
  step_down(i);
  nodes[i].role = leader; nodes[i].synced = nodes[i].log; led_terms = led_terms | BIT(nodes[i].term);
  terms[nodes[i].term].has_leader = 1; terms[nodes[i].term].first_log = nodes[i].log; terms[nodes[i].term].last_log = nodes[i].log
}

inline commit_entry(i, e) {
  set = BIT(i) * CONTAINS(nodes[i].synced, e);
  for (k : 0 .. NODES - 1) { set = set | BIT(k) * (terms[nodes[i].term].acknowledged[k] >= e) }
  if
  :: entries[e].term == nodes[i].term && e > terms[nodes[i].term].committed && IS_QUORUM(i, set) ->
     printf("%d commits entry %d\n", i, e);
     terms[nodes[i].term].committed = e; committed = (IS_BEFORE(committed, e) -> e : committed);
     for (k : nodes[i].term + 1 .. MAX_TERM) { assert(!terms[k].has_leader || CONTAINS(terms[k].first_log, e)) }
  :: else
  fi
}

/* No deposed leader confirms a read, and no heartbeat commits another leader's entry. */
inline check_heartbeats(i) {
  for (k : 0 .. NODES - 1) {
    value = terms[nodes[i].term].acknowledged[k];
    if
    :: TAKES_PART(k) && nodes[k].term <= nodes[i].term && COUNTS_FOR(i, k) ->
       nodes[i].readers = nodes[i].readers | BIT(k) * (entries[committed].term > nodes[i].term);
       assert(HAS(HEARTBEAT_LIMIT) && entries[nodes[k].log].term != nodes[i].term || !CONTAINS(committed, value) ||
              CONTAINS(nodes[k].log, value) || CONTAINS(value, nodes[k].log))
    :: else
    fi;
    if
    :: !IS_IN(k, CONFIG(i).voters) || HAS(HEARTBEAT_LIMIT) && value <= terms[nodes[i].term].committed ->
       terms[nodes[i].term].acknowledged[k] = 0
    :: else
    fi
  }
  assert(!IS_QUORUM(i, nodes[i].readers))
}
