/* Raft with the recovery of package protocol. README.md lists the invariants and the abstractions. */

#include "state.pml"
#include "raft.pml"

inline clear_round(i) {
  nodes[i].reporters = 0; nodes[i].late_reporters = 0; nodes[i].report_term = 0; nodes[i].report_log = 0
}

inline restart_process() {
  self.role = (self.role == candidate && !HAS(VOTE_INCARNATION) -> follower : self.role);
  step_down(me);
  self.phase = collecting; self.floor = 0; self.recovery_entry = 0; self.known = self.applied;
  for (j : 0 .. NODES - 1) {
    if
    :: j == me || HAS(REPORT_INCARNATION) && IS_IN(me, nodes[j].late_reporters) -> clear_round(j)
    :: else
    fi
  }
  skip
}

/* The commit of the last change may not have reached the disk. If it has, apply_change follows. */
inline load_log(e) {
  self.log = e;
  self.applied = (CONTAINS(committed, entries[e].previous_change) -> entries[e].previous_change : 0)
}

/* A leader loses the entries that it has not synced. */
inline lose_power(e) {
  restart_count < MAX_RESTARTS && e <= entry_count && self.phase != wiped &&
  (e == self.log || self.role == leader && CONTAINS(self.log, e) && CONTAINS(e, self.synced)) ->
  printf("%d loses power and restarts with entry %d\n", me, e);
  restart_count++; load_log(e); restart_process()
}

#define CAN_LOSE_DATA (disk_fault_count < MAX_DISK_FAULTS && COUNT(faulty | BIT(me)) <= MAX_FAULTY)

inline lose_data(e) {
  disk_fault_count++; faulty = faulty | BIT(me);
  load_log(e); restart_process();
  self.term = entries[e].term; self.has_voted = 0
}

/* An old disk holds any log that existed, no vote, and either Raft ID. */
inline roll_back_disk(has_new_id, e) {
  has_new_id <= self.is_readmitted && e <= entry_count && CAN_LOSE_DATA && entries[e].term <= self.term &&
  (has_new_id || IS_IN(me, entries[0].members)) ->
  printf("%d restarts with an OLD disk at entry %d\n", me, e);
  lose_data(e); self.is_readmitted = has_new_id
}

inline wipe_disk() {
  MEMBERSHIP && CAN_LOSE_DATA && self.phase != wiped ->
  printf("%d restarts with an EMPTY disk\n", me);
  lose_data(0); self.phase = wiped
}

inline join_cluster() {
  self.phase == wiped && !self.is_readmitted && (IS_IN(me, entries[committed].readmitted) || !HAS(NEW_ID)) ->
  printf("%d joins\n", me);
  self.is_readmitted = HAS(NEW_ID); self.phase = verified; self.known = entries[committed].change;
  self.recovery_entry = entry_count
}

inline recover_old_id() {
  self.phase == wiped && IS_IN(me, entries[0].members) ->
  printf("%d recovers its old ID with an empty log\n", me);
  self.phase = collecting
}

/* A report is sent once what it describes is durable. */
inline take_reports(peers) {
  for (j : 0 .. NODES - 1) {
    if
    :: IS_IN(j, peers) -> learn_change(nodes[j].known)
    :: else
    fi
  }
  for (j : 0 .. NODES - 1) {
    if
    :: IS_IN(j, peers) && IS_IN(j, entries[self.known].members) ->
       nodes[j].synced = (nodes[j].role == leader && HAS(REPORT_MEMORY) -> nodes[j].log : nodes[j].synced);
       value = (nodes[j].role == leader -> nodes[j].synced : nodes[j].log);
       self.report_term = (nodes[j].term > self.report_term -> nodes[j].term : self.report_term);
       self.report_log = (IS_MEMBER(j, self.known) && IS_BEFORE(self.report_log, value) -> value : self.report_log);
       self.reporters = self.reporters | BIT(j)
    :: else
    fi
  }
  skip
}

inline finish_round() {
  self.report_log = (HAS(KNOWN_AS_REPORT) && IS_BEFORE(self.report_log, self.known) -> self.known : self.report_log);
  self.report_term = (entries[self.report_log].term > self.report_term -> entries[self.report_log].term : self.report_term);
  value = (HAS(WAIVE_BY_LATEST_LOG) && IS_BEFORE(self.log, self.report_log) -> self.report_log : self.log);
  set = (HAS(LEARNER_REPORTS) -> entries[self.known].members : entries[self.known].voters);
  set = set & ~BIT(me) & ~self.reporters & ~WAIVED(value, self.known);
  if
  :: COUNT(set) > !HAS(ALL_REPORTS) || !IS_MEMBER(me, self.known)
  :: else ->
     if
     :: self.phase == collecting ->
        printf("%d has its floor: term %d, entry %d\n", me, self.report_term, self.report_log);
        self.phase = catching_up; self.floor = self.report_log * HAS(LOG_FLOOR); self.recovery_entry = entry_count;
        raise_term(self.report_term * HAS(ENTER_FLOOR_TERM));
        self.has_voted = self.has_voted || HAS(TERM_FLOOR) && self.term == self.report_term
     :: else -> self.floor = (IS_BEFORE(self.report_log, self.floor) -> self.report_log : self.floor)
     fi
  fi;
  clear_round(me)
}

/* All peers report at one instant, except for those that are silent and one that may report later. */
inline start_round(late) {
  (late == NOBODY || LATE_REPORT && late < NODES && late != me && !IS_IN(late, silent) && self.phase == collecting) ->
  printf("%d gets the reports of set %d\n", me, ALL_NODES & ~(BIT(me) | BIT(late) | silent));
  take_reports(ALL_NODES & ~(BIT(me) | BIT(late) | silent));
  if
  :: late == NOBODY -> finish_round()
  :: else -> self.late_reporters = BIT(late)
  fi
}

inline take_late_report() {
  self.late_reporters ->
  printf("%d gets the report of set %d\n", me, self.late_reporters);
  take_reports(self.late_reporters); finish_round()
}

/* These steps only enable others, so they are taken at once. */
inline settle_state() {
  for (j : 0 .. NODES - 1) {
    if
    :: nodes[j].phase == catching_up && !IS_BEFORE(nodes[j].log, nodes[j].floor) -> nodes[j].phase = verified; nodes[j].floor = 0
    :: else
    fi;
    if
    :: nodes[j].role == candidate && IS_QUORUM(j, nodes[j].votes) -> become_leader(j)
    :: nodes[j].role == leader ->
       nodes[j].synced = (restart_count == MAX_RESTARTS && HAS(REPORT_MEMORY) -> nodes[j].log : nodes[j].synced);
       for (value : 1 .. entry_count) { commit_entry(j, value) }
    :: else
    fi
  }
  for (j : 0 .. NODES - 1) {
    if
    :: nodes[j].role == leader -> check_heartbeats(j)
    :: else
    fi;
    if
    :: !IS_IN(j, faulty) || disk_fault_count == MAX_DISK_FAULTS || TAKES_PART(j) && IS_IN(j, CONFIG(j).voters) &&
       IS_MEMBER(j, nodes[j].applied) && (entries[nodes[j].log].prefix & entries[committed].prefix) >> (nodes[j].recovery_entry + 1) ->
       faulty = faulty & ~BIT(j); nodes[j].recovery_entry = 0
    :: else
    fi
  }
  skip
}

#define TRY(step)         skip; if :: d_step { step; skip } :: else -> is_unchanged = 1 fi
#define MAY_SILENCE(peer) if :: IS_IN(peer, omittable & ~BIT(me)) -> silent = silent | BIT(peer) :: true fi

proctype run_node(byte me) {
  byte first, second, silent;
  bit is_unchanged;
  do
  :: atomic {
       /* A step whose guard is false changes nothing. */
       if
       :: campaign_count < MAX_CAMPAIGNS -> select (first : 2 .. MAX_TERM); TRY(start_campaign(first))
       :: campaign_count > 0 -> select (first : 0 .. NODES - 1); TRY(grant_vote(first))
       :: entry_count > 0 && TAKES_PART(me) ->
          select (first : 1 .. highest_term); select (second : 1 .. entry_count); TRY(accept_entries(first, second))
       :: SNAPSHOTS && committed > 0 -> select (first : 1 .. entry_count); TRY(install_snapshot(first))
       :: d_step { sync_log() }
       :: d_step { apply_change() }
       :: d_step { CAN_APPEND -> append_entry() }
       :: CAN_APPEND && (SUSPENSION || MEMBERSHIP) -> select (first : 0 .. NODES - 1);
          if
          :: TRY(advance_stage(first))
          :: TRY(readmit_member(first))
          :: TRY(promote_member(first))
          :: TRY(remove_member(first))
          fi
       :: restart_count < MAX_RESTARTS -> select (first : 0 .. entry_count); TRY(lose_power(first))
       :: CAN_LOSE_DATA ->
          select (first : 0 .. self.is_readmitted); select (second : 0 .. entry_count); TRY(roll_back_disk(first, second))
       :: d_step { wipe_disk() }
       :: d_step { join_cluster() }
       :: d_step { recover_old_id() }
       :: self.phase == collecting && !self.late_reporters || self.phase == catching_up ->
          MAY_SILENCE(0); MAY_SILENCE(1); MAY_SILENCE(2); MAY_SILENCE(3); MAY_SILENCE(4);
          select (first : NOBODY * !LATE_REPORT .. NOBODY); TRY(start_round(first))
       :: d_step { take_late_report() }
       fi;
       d_step { if :: is_unchanged :: else -> settle_state() fi; first = 0; second = 0; silent = 0; is_unchanged = 0 }
     }
  od
}

/* Node 0 leads term 1, and the last SUSPENDED voters are suspended. LEARNERS learners follow, and then empty spares. */
init {
  byte i;
  atomic {
    entries[0].prefix = 1; entries[0].voters = BIT(VOTERS) - 1; entries[0].members = BIT(VOTERS + LEARNERS) - 1;
    entries[0].suspended = entries[0].voters & ~(BIT(VOTERS - SUSPENDED) - 1);
    omittable = (HAS(ALL_REPORTS) -> entries[0].suspended | (ALL_NODES & ~entries[0].voters) : ALL_NODES);
    terms[1].has_leader = 1; led_terms = BIT(1); highest_term = 1;
    for (i : 0 .. NODES - 1) {
      nodes[i].role = (i == 0 -> leader : follower); nodes[i].term = 1; nodes[i].has_voted = 1;
      nodes[i].phase = (i < VOTERS + LEARNERS -> verified : wiped);
      run run_node(i)
    }
  }
}
