; Allows each user a burst of requests, then one request for every interval.
.array    next_time, refusals
.argument user, interval_us, burst
.result   allowed, refusal_count

  hash      digest, user, 0
  row       index, next_time, digest
  jeq       burst, 0, refuse
  time      now
  sub       max_slack, -2, now               ; keeps the limit below a saturated next_time
  div       max_slack, max_slack, interval_us
  sub       slack, burst, 1
  min       slack, slack, max_slack
  mul       slack, slack, interval_us
  add       limit, now, slack
  meter     old_time, next_time[index], limit, now, interval_us
  le        allowed, old_time, limit
  jeq       allowed, 1, done
refuse:
  add_fetch refusal_count, refusals[index], 1
done:
  reply
