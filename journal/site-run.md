# A whole site on many hosts

## The question

Do three allocators carry `site.toml` for ten minutes, and through the leader's death: 2,048 switches, 30,000 tenants with their own
credentials, 60,000 watching clients and 2,000 changes/s?

One machine cannot answer it. Each allocator needs a descriptor for every client, and the machine allows a process 20,000. A sixteenth of the
site, with real clients, took 7 cores and 6 GiB there, so the whole needs about 100 cores.
