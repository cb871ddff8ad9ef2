# Tenants that sleep

With 175 tenant processes on 8 cores, the switches got 5% of the CPU time and verified 30,000 of 300,000 capsules/s.
With the tenants in another session than the fleet, as after `capsule up`, they verified all.
