/* Two allocator leaders, a compare-and-swap store and one switch with one block.
 *
 * A grant is one epoch of one allocation. Leaders take over at any time and a deposed leader keeps
 * running. Any Configure ever sent can arrive at any time, any number of times, or never. The
 * switch can restart at any time.
 *
 * Properties:
 *   - The block is never granted while the ledger gives it to another grant.
 *   - The block is never granted while the switch may still serve an earlier grant from it.
 *   - A grant is installed at most once, so contents never become zeros without a new epoch.
 *
 * Each of these macros removes one safeguard, and must produce a violation:
 *   NO_HEAD_COMPARISON   transactions do not compare the term and sequence
 *   NO_SEQUENCE_CHECK    the switch applies a Configure with a lower sequence
 *   NO_INCARNATION_CHECK the switch applies a Configure for another incarnation
 *   NO_REVOCATION_WAIT   the block is reused before the switch confirms its revocation
 */

#define MAX_SEQUENCE 6
#define MAX_TERM 2
#define MAX_INCARNATION 2

/* The ledger after each transaction. A grant is named by the sequence that created it. */
typedef Ledger { byte grant; bool retiring; byte incarnation }
Ledger ledger[MAX_SEQUENCE + 1];
byte store_term, store_sequence;

/* The highest term in which the ledger at each sequence was sent as a Configure. 0: never. */
byte sent_term[MAX_SEQUENCE + 1];

byte switch_incarnation, switch_term, switch_sequence, switch_grant;
bool was_installed[MAX_SEQUENCE + 1];
/* The highest sequence that each incarnation has reported. */
byte reported_sequence[MAX_INCARNATION + 1];

#ifdef NO_HEAD_COMPARISON
#define CAN_COMMIT (term > 0 && store_sequence < MAX_SEQUENCE)
#else
#define CAN_COMMIT \
  (term > 0 && store_sequence < MAX_SEQUENCE && term == store_term && sequence == store_sequence)
#endif

#ifdef NO_REVOCATION_WAIT
#define IS_REVOKED true
#else
#define IS_REVOKED (reported_sequence[ledger[sequence].incarnation] >= sequence)
#endif

#define COMMIT(new_grant, new_retiring, new_incarnation) \
  ledger[store_sequence + 1].grant = new_grant; \
  ledger[store_sequence + 1].retiring = new_retiring; \
  ledger[store_sequence + 1].incarnation = new_incarnation; \
  store_sequence++; \
  sequence = store_sequence

active [2] proctype Leader() {
  byte term, sequence;
end:
  do
  :: d_step { store_term < MAX_TERM -> store_term++; term = store_term; sequence = store_sequence }
  :: d_step { term > sent_term[sequence] -> sent_term[sequence] = term }
  :: d_step { /* Create. */
       CAN_COMMIT && ledger[sequence].grant == 0 && !ledger[sequence].retiring ->
       assert(ledger[store_sequence].grant == 0);
       assert(switch_grant == 0);
       COMMIT(store_sequence + 1, false, ledger[sequence].incarnation) }
  :: d_step { /* Delete. */
       CAN_COMMIT && ledger[sequence].grant != 0 ->
       COMMIT(0, true, ledger[sequence].incarnation) }
  :: d_step { /* Free the block. */
       CAN_COMMIT && ledger[sequence].retiring && IS_REVOKED ->
       COMMIT(0, false, ledger[sequence].incarnation) }
  :: d_step { /* A heartbeat shows a new incarnation: a live allocation gets a new epoch. */
       CAN_COMMIT && ledger[sequence].incarnation != switch_incarnation ->
       COMMIT((ledger[sequence].grant != 0 -> store_sequence + 1 : 0), false, switch_incarnation) }
  od
}

#ifdef NO_SEQUENCE_CHECK
#define IS_CURRENT(sequence) (sent_term[sequence] >= switch_term)
#else
#define IS_CURRENT(sequence) (sent_term[sequence] >= switch_term && sequence >= switch_sequence)
#endif

#ifdef NO_INCARNATION_CHECK
#define IS_ADDRESSED(sequence) true
#else
#define IS_ADDRESSED(sequence) (ledger[sequence].incarnation == switch_incarnation)
#endif

inline receive_configure(sequence) {
  d_step {
    sent_term[sequence] > 0 && IS_CURRENT(sequence) && IS_ADDRESSED(sequence) ->
    switch_term = sent_term[sequence];
    switch_sequence = sequence;
    if
    :: ledger[sequence].grant != 0 && ledger[sequence].grant != switch_grant ->
       assert(!was_installed[ledger[sequence].grant]);
       was_installed[ledger[sequence].grant] = true
    :: else
    fi;
    switch_grant = ledger[sequence].grant
  }
}

active proctype Switch() {
end:
  do
  :: receive_configure(1)
  :: receive_configure(2)
  :: receive_configure(3)
  :: receive_configure(4)
  :: receive_configure(5)
  :: receive_configure(6)
  :: d_step { switch_sequence > reported_sequence[switch_incarnation] ->
       reported_sequence[switch_incarnation] = switch_sequence }
  :: d_step { /* Restart. */
       switch_incarnation < MAX_INCARNATION ->
       switch_incarnation++; switch_term = 0; switch_sequence = 0; switch_grant = 0 }
  od
}
