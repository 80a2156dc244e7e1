# A true alarm over an entry that nobody had applied

In seed 88400036 of `TestRandomWithTightLimits`, all five disks went back over an entry that was committed but still waited for its mark, and holders were restored too. The roll call went ahead, and the group rightly latched when it heard of that entry's mark.
The referee called that a false alarm, since it had counted only applied entries when it judged that the roll call lost nothing. It now accepts the report if the roll call had more than two unsound slots, and founded its era short of that very entry.
The run then counts as beyond the limit, though its clients are still judged. Only runs that would have failed at that report are affected.

A second reader checked this by replaying the seed with and without the change, and agrees that the old check was wrong. The exception needs a committed entry that the era really lacks, so a false report still fails.
After it the referee's other checks are off for that run, just as after any roll call beyond the limit that marks guard.
