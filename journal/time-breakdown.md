# Where the time of the main job goes

**The question for many machines.** With 128 tasks on each host, which of a host's cores, its link, the holders and the leader limits
`mixed`, and why are the last hosts last? One machine cannot show that: 128 tasks of one host already fill its cores.
