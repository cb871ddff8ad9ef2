# Polling by default

A switch polls only above 50,000 capsules/s, and only while no other thread occupies its core.
