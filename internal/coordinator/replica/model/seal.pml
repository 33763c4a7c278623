/* Seals, generations and witnesses of package protocol. README.md lists the invariant and the abstractions. */

/* REMOVED is one of these rules or assumptions, or 0. */
#define DURABLE_SEAL         1 /* A seal survives a crash. */
#define SEAL_ALL             2 /* A recovery starts once every survivor is sealed. */
#define HIGHER_EPOCH         3 /* Its epoch exceeds all that it sees. */
#define MOST_CURRENT_SOURCE  4 /* The most current log continues. */
#define WARN_OF_QUORUM       5 /* It warns if the missing active voters were a quorum, */
#define WARN_OF_NODE_SEAL    6 /* or if a survivor's unfinished seal had a quorum of missing nodes, */
#define WARN_OF_HOME_SEAL    7 /* or the home's. */
#define WITNESSES            8 /* A cold start beside a silent member needs witnesses, */
#define WITNESS_MAJORITY     9 /* and a majority of them. */
#define RETIRED_IS_SILENT   10 /* That includes a retired member. */
#define PROMOTION_COUNT     11 /* A promotion raises the generation. */
#define DURABLE_PIN         12 /* A pin survives the agent's restart. */
#define RESTORED_ABSTAINS   13 /* A home that has lost its pin does not testify. */
#define LATE_START          14 /* Assumed: the missing nodes stay stopped until most studios have pinned the recovery. */
#define STEP_STORED_BY_ALL  15 /* The witnesses take a step only once every member has stored the previous one. */
#define BOTH_SETS           16 /* A quorum of witnesses is a majority of the older set and of the newer one. */
#define LATEST_WITNESSES    17 /* A restarted node counts the latest reported witnesses, not its own. */
#define HAS(rule) (REMOVED != rule)

/* Studios 0 to 2 are the first witnesses. The steps then enroll two more and remove two, at once. */
#define STUDIOS        (3 + 2 * ENROLLMENTS)
#define FIRST_STUDIOS  7
#define LATER_STUDIOS  28
#define OLDER_SET(step) (step < 2 -> FIRST_STUDIOS : LATER_STUDIOS)
#define NEWER_SET(step) (step < 1 -> FIRST_STUDIOS : LATER_STUDIOS)
#define IS_WITNESS_QUORUM(set, step) (IS_MAJORITY(set, NEWER_SET(step)) && (IS_MAJORITY(set, OLDER_SET(step)) || !HAS(BOTH_SETS)))
#define BIT(i)        (1 << (i))
#define IS_IN(i, set) (((set) >> (i)) & 1)
#define ALL_NODES     (BIT(NODES) - 1)
#define COUNT(set)    (IS_IN(0, set) + IS_IN(1, set) + IS_IN(2, set) + IS_IN(3, set) + IS_IN(4, set))
#define IS_MAJORITY(set, all) (2 * COUNT((set) & (all)) > COUNT(all))
#define ACTIVE(log)           (log.voters & ~log.suspended)
#define IS_QUORUM(set, log)   IS_MAJORITY((set) & ACTIVE(log), log.voters)
#define GENERATION(log)       (log.epoch * 8 + log.promotion_count)
#define POSITION(log)         (log.epoch * 16 + log.index)
#define NO_PIN                255

/* What a log holds of the one write that the model tracks. */
#define WRITE_ABSENT   0
#define WRITE_PRESENT  1
#define LOSS_ANNOUNCED 2

/* The end of a committed log. A node that is no voter is retired. */
typedef Log { byte epoch, promotion_count, index, voters, suspended, step, write }
/* Bit s of quorums is set if the set s of nodes is a majority of the voters of this seal or of an unfinished earlier one. */
typedef Seal { byte epoch; unsigned quorums : 16 }
Log logs[NODES], image;
Seal seals[NODES], home_seals[2], image_seal;
byte pins[STUDIOS];
byte verified, rolled_back, stopped; /* Sets of nodes. */
byte survivors, sealed, command_epoch, command_home, command_voters;
byte started_survivors, started_epoch, started_home, latest_generation, latest_step;
byte image_node, image_count, recovery_count, suspension_count, promotion_total;
bit is_acknowledged;
Log latest; /* Temporary, as are the hidden variables. */
hidden byte i, set, value;

inline copy_log(to, from) {
  to.epoch = from.epoch; to.promotion_count = from.promotion_count; to.index = from.index; to.voters = from.voters;
  to.suspended = from.suspended; to.step = from.step; to.write = from.write
}

#define SELECT(count, condition) set = 0; for (i : 0 .. count - 1) { set = set | BIT(i) * (condition) } skip

inline find_latest(nodes) {
  latest.voters = 0;
  for (i : 0 .. NODES - 1) {
    if :: IS_IN(i, nodes) && (!latest.voters || POSITION(logs[i]) > POSITION(latest)) -> copy_log(latest, logs[i]) :: else fi
  }
  skip
}

inline store_latest(nodes) {
  for (i : 0 .. NODES - 1) {
    if :: IS_IN(i, nodes) -> copy_log(logs[i], latest); seals[i].epoch = latest.epoch; seals[i].quorums = 0 :: else fi
  }
  verified = verified | (nodes); rolled_back = rolled_back & ~(nodes); stopped = stopped & ~(nodes);
  if :: GENERATION(latest) > latest_generation -> latest_generation = GENERATION(latest); latest_step = latest.step :: else fi
}

/* Sets value to whether `cluster status` shows that most studios have pinned generation. */
inline check_pinned(generation) {
  SELECT(STUDIOS, pins[i] != NO_PIN && pins[i] >= generation);
  value = IS_WITNESS_QUORUM(set, latest_step)
}

inline restart_node(me, reporters) {
  find_latest(reporters);
  SELECT(STUDIOS, pins[i] <= GENERATION(latest));
  value = (HAS(LATEST_WITNESSES) -> latest.step : logs[me].step);
  value = IS_WITNESS_QUORUM(set, value) || !HAS(WITNESS_MAJORITY) && (set & NEWER_SET(value)) || !HAS(WITNESSES) ||
    !((HAS(RETIRED_IS_SILENT) -> ALL_NODES : latest.voters) & ~reporters);
  SELECT(NODES, seals[i].epoch == latest.epoch);
  value = value || (set & reporters & verified & ACTIVE(latest));
  SELECT(NODES, seals[i].epoch > latest.epoch);
  if
  :: value && IS_IN(me, reporters & latest.voters & ~verified) && !(reporters & (set | stopped)) && !(ACTIVE(latest) & ~reporters) ->
     printf("%d restarts with the reports of the set %d\n", me, reporters);
     store_latest(BIT(me))
  :: else
  fi
}

/* Sets value to whether quorum can elect a leader, and checks the invariant if so. */
inline elect_leader(quorum) {
  find_latest(quorum);
  SELECT(NODES, seals[i].epoch == latest.epoch);
  value = !(quorum & ~(set & verified & ACTIVE(latest))) && IS_QUORUM(quorum, latest);
  if
  :: value -> printf("the set %d serves\n", quorum); assert(!is_acknowledged || latest.write != WRITE_ABSENT); store_latest(quorum)
  :: else
  fi
}

#define COMMIT(condition, change, nodes) \
  elect_leader(second); if :: value && (condition) -> change; latest.index++; store_latest(nodes) :: else fi; skip

inline pin_generation(studio, quorum) {
  elect_leader(quorum);
  if
  :: value && IS_IN(studio, OLDER_SET(latest.step) | NEWER_SET(latest.step)) && (pins[studio] < GENERATION(latest) || pins[studio] == NO_PIN) ->
     printf("studio %d pins its generation\n", studio); pins[studio] = GENERATION(latest)
  :: else
  fi
}

/* The administrator asserts that no survivor's disk is old, and that a survivor or the home knows of the previous recovery. */
inline plan_recovery(home, answering) {
  SELECT(NODES, logs[i].epoch >= started_epoch);
  if
  :: !survivors && recovery_count < RECOVERIES && home <= (recovery_count > 0) && !(answering & rolled_back) &&
     (home == started_home || (answering & (set | started_survivors))) ->
     printf("home %d plans a recovery of the set %d\n", home, answering);
     find_latest(answering); command_voters = latest.voters & answering;
     for (i : 0 .. NODES - 1) { /* A source that is no voter becomes one. */
       if
       :: IS_IN(i, answering) && POSITION(logs[i]) == POSITION(latest) && !IS_IN(i, latest.voters) && !command_voters -> command_voters = BIT(i)
       :: else
       fi
     }
     recovery_count++; survivors = answering; command_home = home;
     command_epoch = (HAS(HIGHER_EPOCH) -> recovery_count : RECOVERIES + 1 - recovery_count)
  :: else
  fi
}

inline add_quorums(seal) {
  for (i : 0 .. ALL_NODES) { seal.quorums = seal.quorums | BIT(i) * IS_MAJORITY(i, command_voters) }
  skip
}

inline seal_node(me) {
  IS_IN(me, survivors & ~sealed) ->
  printf("%d is sealed\n", me);
  seals[me].epoch = command_epoch; add_quorums(seals[me]);
  sealed = sealed | BIT(me); verified = verified | BIT(me)
}

inline end_command() { survivors = 0; sealed = 0; command_epoch = 0; command_home = 0; command_voters = 0 }

#define home_seal home_seals[command_home]

inline start_recovery(source) {
  find_latest(survivors);
  if
  :: IS_IN(source, sealed & verified) && command_voters == (logs[source].voters & survivors | BIT(source)) && (sealed == survivors || !HAS(SEAL_ALL)) &&
     (POSITION(logs[source]) == POSITION(latest) || !HAS(MOST_CURRENT_SOURCE)) ->
     copy_log(latest, logs[source]);
     home_seal.quorums = home_seal.quorums * (home_seal.epoch > latest.epoch); add_quorums(home_seal); home_seal.epoch = command_epoch;
     SELECT(NODES, IS_IN(i, survivors) && IS_IN(ALL_NODES & ~survivors, seals[i].quorums));
     value = HAS(WARN_OF_QUORUM) && IS_QUORUM(~survivors, latest) || HAS(WARN_OF_NODE_SEAL) && set ||
       HAS(WARN_OF_HOME_SEAL) && IS_IN(ALL_NODES & ~survivors, home_seal.quorums);
     if
     :: value && LOSSLESS
     :: else ->
        printf("%d starts the recovery with %d warnings\n", source, value);
        latest.write = (value && is_acknowledged && latest.write == WRITE_ABSENT -> LOSS_ANNOUNCED : latest.write);
        latest.epoch = command_epoch; latest.promotion_count = 0; latest.index = 0; latest.suspended = 0;
        latest.voters = command_voters;
        started_survivors = survivors; started_epoch = command_epoch; started_home = command_home;
        stopped = ALL_NODES * !LOSSLESS & ~survivors; verified = verified & ~stopped;
        store_latest(BIT(source))
     fi;
     end_command()
  :: else
  fi
}

inline crash_node(me) {
  IS_IN(me, verified) ->
  printf("%d crashes\n", me);
  verified = verified & ~BIT(me); seals[me].epoch = (HAS(DURABLE_SEAL) -> seals[me].epoch : logs[me].epoch)
}

inline copy_home(me) {
  image_count < IMAGES ->
  printf("the home of %d is copied\n", me);
  image_count++; image_node = me; copy_log(image, logs[me]); image_seal.epoch = seals[me].epoch; image_seal.quorums = seals[me].quorums
}

inline restore_home() {
  find_latest(ALL_NODES); check_pinned(latest_generation);
  if
  :: image.voters && !IS_MAJORITY(BIT(image_node), latest.voters) && !IS_IN(image_node, survivors) &&
     (value || GENERATION(image) == latest_generation) ->
     printf("%d returns with its OLD home\n", image_node);
     copy_log(logs[image_node], image); seals[image_node].epoch = image_seal.epoch; seals[image_node].quorums = image_seal.quorums;
     image.voters = 0; verified = verified & ~BIT(image_node); rolled_back = BIT(image_node)
  :: else
  fi
}

init {
  byte first, second;
  d_step { latest.voters = ALL_NODES; store_latest(ALL_NODES); skip }
end:
  do
  :: atomic {
       if
       :: select (second : 1 .. ALL_NODES); skip;
          if
          :: d_step { COMMIT(!is_acknowledged, is_acknowledged = 1; latest.write = WRITE_PRESENT, second) }
          :: d_step { elect_leader(second); skip }
          :: d_step {
               find_latest(second); SELECT(NODES, logs[i].epoch == latest.epoch && logs[i].step == latest.step);
               first = (set & latest.voters) == ALL_NODES || !HAS(STEP_STORED_BY_ALL);
               COMMIT(first && latest.step < 2 * ENROLLMENTS, printf("the witnesses take a step\n"); latest.step++, second)
             }
          :: select (first : 0 .. STUDIOS - 1); skip; d_step { pin_generation(first, second); skip }
          :: select (first : 0 .. 1); skip; d_step { plan_recovery(first, second); skip }
          :: select (first : 0 .. NODES - 1); skip;
             if
             :: d_step { restart_node(first, second); skip }
             :: d_step {
                  COMMIT(suspension_count < SUSPENSION && IS_IN(first, ACTIVE(latest) & ~second),
                    suspension_count++; latest.suspended = latest.suspended | BIT(first), second)
                }
             :: d_step {
                  COMMIT(IS_IN(first, latest.suspended) && seals[first].epoch <= latest.epoch,
                    latest.suspended = latest.suspended & ~BIT(first), second)
                }
             :: d_step {
                  COMMIT(promotion_total < PROMOTIONS && !IS_IN(first, latest.voters) && seals[first].epoch <= latest.epoch,
                    promotion_total++; latest.voters = latest.voters | BIT(first);
                    latest.promotion_count = latest.promotion_count + HAS(PROMOTION_COUNT), second | BIT(first))
                }
             fi
          fi
       :: select (first : 0 .. NODES - 1); skip;
          if
          :: d_step { seal_node(first) }
          :: d_step { start_recovery(first); skip }
          :: d_step { crash_node(first) }
          :: d_step { copy_home(first) }
          fi
       :: d_step { survivors -> printf("the command is interrupted\n"); end_command() }
       :: d_step { restore_home(); skip }
       :: d_step { check_pinned(started_epoch * 8); stopped = stopped * (!value && HAS(LATE_START)) }
       :: LOST_PINS || !HAS(DURABLE_PIN) -> printf("studio 0 loses its pin\n"); pins[0] = NO_PIN * HAS(RESTORED_ABSTAINS) * HAS(DURABLE_PIN)
       fi;
       skip; d_step { first = 0; second = 0; copy_log(latest, logs[0]) }
     }
  od
}
