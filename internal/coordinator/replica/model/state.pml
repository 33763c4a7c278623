/* Parameters, state and derived values of recovery.pml. check.sh defines the parameters. */

/* REMOVED is one of these rules, or 0. */
#define ALL_REPORTS          1  /* A restarted node waits for every peer that is not suspended. */
#define LEARNER_REPORTS      2  /* That includes learners. */
#define REPORT_INCARNATION   3  /* A reporter's restart ends the round. */
#define REPORT_MEMORY        4  /* A report includes the entries that a leader is still writing. */
#define LOG_FLOOR            5  /* It then votes only for a log as current as every reported one, */
#define TERM_FLOOR           6  /* and only above every reported term. */
#define ENTER_FLOOR_TERM     7  /* It enters the highest reported term. */
#define VERIFIED_CANDIDATE   8  /* It campaigns only once its own log has reached the floor. */
#define VOTE_INCARNATION     9  /* A vote counts only for the run that asked for it. */
#define HEARTBEAT_LIMIT     10  /* A heartbeat commits only in a log that ends in the leader's term. */
#define EXCLUDE_SUSPENDED   11  /* Only active voters campaign and count, */
#define EXCLUDE_ON_APPEND   12  /* by the end of the log, applied or not. */
#define SUSPENDING_STAGE    13  /* A suspending member's report is not yet waived. */
#define RESUMING_REPORTS    14  /* A resuming member's report is no longer waived, */
#define RESUMING_EXCLUDED   15  /* and it does not yet count. */
#define WAIVE_BY_LATEST_LOG 16  /* The most current log decides who is waived. */
#define ONE_CHANGE          17  /* A leader changes the membership only after it has applied the previous change. */
#define NEW_ID              18  /* An empty node skips recovery only under a new Raft ID. */
#define EXCLUDE_LEAVING     19  /* A voter stops counting when its removal is appended. */
#define KNOWN_AS_REPORT     20  /* The membership that says who must report counts as a reported log. */
#define HAS(rule) (REMOVED != rule)

#define BIT(i)        (1 << (i))
#define IS_IN(i, set) (((set) >> (i)) & 1)
#define ALL_NODES     (BIT(NODES) - 1)
#define COUNT(set)    (IS_IN(0, set) + IS_IN(1, set) + IS_IN(2, set) + IS_IN(3, set) + IS_IN(4, set) + IS_IN(5, set))
#define MAX_FAULTY    (VOTERS / 2)
#define NOBODY        NODES

mtype = { follower, candidate, leader, verified, catching_up, collecting, wiped };

/* The entries of all logs form a tree, numbered in order of creation. A log is the number of its last entry. */
typedef Entry {
  byte term;
  byte prefix;                  /* The set of entries up to this one. */
  byte change, previous_change; /* The last two entries in prefix that changed the membership. */
  /* The membership after this entry, as sets of nodes. */
  byte members, voters;
  byte readmitted;              /* These have their second Raft ID. */
  byte suspending, suspended, resuming;
  byte first_id_suspended       /* These were suspended when they were readmitted. */
}

typedef Node {
  mtype role, phase;
  byte term, log;
  byte applied;                 /* The change whose membership Raft uses. */
  byte known;                   /* The latest change that it knows to be committed. */
  byte synced;                  /* The durable part of a leader's log. */
  byte floor;
  byte campaign_term, campaign_log, votes;
  byte readers;                 /* The nodes that answered this leader after a later term had committed. */
  byte reporters, late_reporters, report_term, report_log; /* An unfinished round. */
  byte recovery_entry;          /* A later committed entry ends the node's fault. */
  bit has_voted, is_readmitted
}

typedef Term {
  bit has_leader;
  byte first_log, last_log, committed;
  byte acknowledged[NODES]      /* Entries of this term, while its leader runs. */
}

Entry entries[MAX_ENTRIES + 1];
Node nodes[NODES];
Term terms[MAX_TERM + 1];
byte committed, faulty, led_terms, highest_term, omittable;
byte entry_count, campaign_count, disk_fault_count, restart_count;
hidden byte j, k, set, value;

#define INDEX(e)          COUNT(entries[e].prefix)
#define CONTAINS(log, e)  IS_IN(e, entries[log].prefix)
/* Within a term, the order of creation is the order of indexes. */
#define IS_BEFORE(a, b)   (entries[a].term * 8 + (a) < entries[b].term * 8 + (b))
#define TAKES_PART(i)     (nodes[i].phase == verified || nodes[i].phase == catching_up)
#define IS_MEMBER(i, e)   (IS_IN(i, entries[e].members) && IS_IN(i, entries[e].readmitted) == nodes[i].is_readmitted)
#define CONFIG(i)         entries[nodes[i].applied]
#define IS_QUORUM(i, set) (2 * COUNT((set) & CONFIG(i).voters) > COUNT(CONFIG(i).voters))
#define INACTIVE(e)       (entries[e].suspending | entries[e].suspended | entries[e].resuming * HAS(RESUMING_EXCLUDED))

/* The code also excludes a voter that is inactive in the applied membership. Counting it only adds behaviors. */
#define EXCLUDED(i) (HAS(EXCLUDE_SUSPENDED) * (HAS(EXCLUDE_ON_APPEND) \
  -> INACTIVE(nodes[i].log) | (INACTIVE(nodes[i].applied) & (CONFIG(i).readmitted ^ entries[nodes[i].log].readmitted)) \
  : INACTIVE(nodes[i].applied)))
#define LEAVING(i) (HAS(EXCLUDE_LEAVING) * (COUNT(CONFIG(i).voters) > 2) * (ALL_NODES & ~entries[nodes[i].log].voters))
#define COUNTS_FOR(i, peer) (IS_MEMBER(peer, nodes[i].applied) && IS_IN(peer, CONFIG(i).voters & ~EXCLUDED(i) & ~LEAVING(i)))

#define WAIVED(e, known) ( \
  ((entries[e].suspended | entries[e].suspending * !HAS(SUSPENDING_STAGE) | entries[e].resuming * !HAS(RESUMING_REPORTS)) \
    & ~(entries[e].readmitted ^ entries[known].readmitted)) \
  | (entries[e].first_id_suspended & ~entries[known].readmitted))
