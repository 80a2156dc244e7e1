# A leader says that it hears no leader

**Found by** the hostile clients, once new commands had shifted what their seeds draw.

**How it showed.** A leader answered `CLIENT SPLICE` with "TRYAGAIN this voter does not hear from a leader either". That is untrue, and trying again is no use.

**Fix.** It replies `ERR`, and says that it leads.

**Test.** `TestNoAttackHarmsTheGroup`, at seed 8.
