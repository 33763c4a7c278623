package training

// MaxTeamSize is the number of threads beyond which a training step gets no faster.
const MaxTeamSize = 4
