# A forged owner that a move explained

The outside check forges "a hash slot returns to another group", and its judge must notice. In one run of `proxy`, a move with no recorded end had sent that hash slot to the very group that the forgery named. So the judge was right to pass it, and the run ended with "missed a forgery".
The forgery now names a group that no such move explains, and is not made if there is none. The judge is unchanged. On that run's record it now catches the forgery.
A second reader (a model) found it as strict.
