# Where the time goes on 24 machines

**The question.** When a site dies in a storm among 41 million processes, how long does an ordinary reading wait, and for what?
One machine cannot answer it: its links cost nothing, its boxes are short of cores together, and it has no room for the real rate.
