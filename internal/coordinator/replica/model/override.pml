/* The administrator's recovery of package protocol. README.md lists the invariant and the abstractions. */

/* REMOVED is one of these rules, or 0. */
#define MOST_CURRENT_SOURCE 1 /* The survivor with the most current log, by term and then index, is the source. */
#define ACCEPT_FIRST        2 /* A plan starts only while every survivor keeps its log as the plan describes it. */
#define LOGGED_QUORUM       3 /* A quorum shrinks only by an entry in the log. */
#define NEW_EPOCH           4 /* A recovery's term exceeds every earlier term. */
#define RECOVERY_RECORD     5 /* A plan names a risk if its survivors predate a replacement of the members that had others. */
#define HAS(rule) (REMOVED != rule)

/* With 2 homes, a plan lacks the record of an earlier one that a survivor has accepted, and uses that survivor's instead. */
#ifndef HOMES
#define HOMES 1
#endif

#define MAX_PLANS     2
#define EPOCH_TERMS   16
#define BIT(i)        (1 << (i))
#define IS_IN(i, set) (((set) >> (i)) & 1)
#define ALL_NODES     (BIT(NODES) - 1)
#define COUNT(set)    (IS_IN(0, set) + IS_IN(1, set) + IS_IN(2, set) + IS_IN(3, set) + IS_IN(4, set))
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define IS_BEFORE(a, b) (entries[a].term * 8 + COUNT(entries[a].prefix >> 1) < entries[b].term * 8 + COUNT(entries[b].prefix >> 1))

/* The entries of all logs form a tree. A log is the number of its last entry. */
typedef Entry { byte term, prefix, voters }
typedef Record { byte term, survivors, acceptors, source }
Entry entries[MAX_ENTRIES + 1];
Record records[MAX_PLANS];
byte logs[NODES], terms[NODES];
byte unlogged_voters[NODES]; /* Nonzero only without LOGGED_QUORUM. */
byte entry_count, plan_count;
byte required;               /* The acknowledged entries whose loss no plan has announced. */
byte retired;                /* These discard their data if they reach a survivor, and otherwise run only for a new plan. */
byte survivors, source, accepted, plan_term, plan_logs[NODES];
bit has_risk, is_unresolved;
hidden byte i, set, value;

#define VOTERS_OF(i) (unlogged_voters[i] -> unlogged_voters[i] : entries[logs[i]].voters)

inline append_entry(writer, new_term, new_voters) {
  entry_count++;
  entries[entry_count].term = new_term; entries[entry_count].voters = new_voters;
  entries[entry_count].prefix = entries[logs[writer]].prefix | BIT(entry_count);
  assert((entries[entry_count].prefix & required) == required)
}

/* The quorum elects the leader, and commits a write. */
inline commit_write(leader, quorum) {
  value = 0; set = 0;
  for (i : 0 .. NODES - 1) {
    set = set | BIT(i) * IS_BEFORE(logs[leader], logs[i]);
    value = (IS_IN(i, quorum) && terms[i] > value -> terms[i] : value)
  }
  if
  :: entry_count < MAX_ENTRIES && IS_IN(leader, quorum) && (quorum & ~VOTERS_OF(leader)) == 0 &&
     IS_MAJORITY(quorum, VOTERS_OF(leader)) && (quorum & (set | retired | accepted)) == 0 ->
     printf("%d commits a write with the set %d\n", leader, quorum);
     append_entry(leader, value + 1, entries[logs[leader]].voters);
     required = required | BIT(entry_count);
     for (i : 0 .. NODES - 1) { if :: IS_IN(i, quorum) -> logs[i] = entry_count; terms[i] = value + 1 :: else fi }
  :: else
  fi
}

inline build_plan(answering, candidate) {
  value = 0; set = 0;
  for (i : 0 .. NODES - 1) {
    set = set | BIT(i) * IS_BEFORE(logs[candidate], logs[i]);
    value = (IS_IN(i, answering) && terms[i] > value -> terms[i] : value)
  }
  if
  :: !survivors && plan_count < MAX_PLANS && IS_IN(candidate, answering) && (!(set & answering) || !HAS(MOST_CURRENT_SOURCE)) ->
     printf("the set %d plans a recovery from %d\n", answering, candidate);
     survivors = answering; source = candidate;
     plan_term = (HAS(NEW_EPOCH) -> (plan_count + 1) * EPOCH_TERMS : value + 1);
     has_risk = IS_MAJORITY(~survivors, entries[logs[source]].voters);
     for (i : 0 .. MAX_PLANS - 1) {
       if
       :: records[i].acceptors & survivors ->
          value = entries[logs[source]].term < records[i].term && !IS_IN(records[i].source, survivors);
          is_unresolved = is_unresolved || value;
          has_risk = has_risk || value && IS_MAJORITY(~survivors, records[i].survivors)
       :: else ->
          has_risk = has_risk || HAS(RECOVERY_RECORD) && entries[logs[source]].term < records[i].term && (records[i].survivors & ~survivors)
       fi
     }
     for (i : 0 .. NODES - 1) { plan_logs[i] = logs[i] }
     plan_count++
  :: else
  fi
}

inline accept_plan(me) {
  if
  :: IS_IN(me, survivors) && logs[me] == plan_logs[me] ->
     accepted = accepted | BIT(me);
     unlogged_voters[me] = (HAS(LOGGED_QUORUM) -> 0 : entries[logs[me]].voters & survivors)
  :: else
  fi
}

inline end_plan() {
  survivors = 0; source = 0; accepted = 0; plan_term = 0; has_risk = 0; is_unresolved = 0;
  for (i : 0 .. NODES - 1) { plan_logs[i] = 0 }
  skip
}

inline start_plan() {
  printf("the plan starts\n");
  set = entries[logs[source]].voters & survivors | BIT(source); value = 0;
  for (i : 0 .. NODES - 1) { value = value | entries[logs[i]].prefix * IS_IN(i, survivors) }
  required = (has_risk -> required & value : required);
  if
  :: has_risk || is_unresolved || !IS_MAJORITY(survivors, entries[logs[source]].voters) ->
     records[plan_count - 1].term = plan_term; records[plan_count - 1].survivors = set;
     records[plan_count - 1].acceptors = survivors * (HOMES > 1); records[plan_count - 1].source = source * (HOMES > 1);
     append_entry(source, plan_term, set); logs[source] = entry_count; retired = ALL_NODES & ~set
  :: else -> retired = retired & ~set
  fi;
  for (i : 0 .. NODES - 1) { terms[i] = (IS_IN(i, set) -> plan_term : terms[i]) }
  end_plan()
}

init {
  byte first, second;
  entries[0].prefix = 1; entries[0].voters = ALL_NODES;
end:
  do
  :: atomic {
       select (first : 0 .. NODES - 1); select (second : 1 .. ALL_NODES);
       if
       :: d_step { commit_write(first, second); skip }
       :: d_step { build_plan(second, first); skip }
       :: d_step { accept_plan(first); skip }
       :: d_step { survivors -> printf("the command is interrupted\n"); end_plan() }
       :: d_step { survivors && entry_count < MAX_ENTRIES && (accepted == survivors || !HAS(ACCEPT_FIRST)) -> start_plan() }
       fi;
       first = 0; second = 0
     }
  od
}
