; Allows each user a burst of requests, then one request for every interval.
.array    next_time, refusals
.argument user, interval_us, burst
.result   allowed, refusal_count

  hash      digest, user, 0
  row       index, next_time, digest
  time      now
  sub_sat   slack, burst, 1
  mul       slack, slack, interval_us
  add       limit, now, slack
  meter     old_time, next_time[index], limit, now, interval_us
  le        allowed, old_time, limit
  jeq       allowed, 1, done
  add_fetch refusal_count, refusals[index], 1
done:
  reply
