# Tying an acknowledgement to the real sync
<!-- topic: finding what is wrong -->

Two mutants, which are deliberate bugs, had survived every test. The first removed the syncs on which every saved write depends.

With both syncs in `storage/os.go` made to do nothing, all tests passed: the simulator watches our own file system interface, and killing a
process loses nothing from the page cache. A power cut of a real block device needs root, and `strace` is an outside program, so neither suits a default test.
A seccomp filter needs neither. It makes `fdatasync` or `fsync` fail, and then every call of `storage` that promises durability must fail, and a real group must
answer no write with `OK`. That shows that an acknowledgement depends on the result of the real call. It does not show that a disk honours it.

The other survivor joined two appends and kept the older commit index. No random run turned that into a fork. The referee now checks the rule
itself on every append: a configuration entry travels with the news that the one before it is committed.
