// The terms of partners' styles. The agent enforces them, and the page keeps each blend within them.

export const getMaxShare = ({ terms, isWithdrawn }) => (isWithdrawn ? 0 : (terms?.maxSharePercent || 100) / 100);

export const allowsUnmixedUse = (style) => getMaxShare(style) === 1;

/** Moves whatever exceeds a style's terms to the first of styles, which is the studio's own. */
export function limitShares(styles) {
  for (const style of styles.filter((candidate) => candidate.weight > getMaxShare(candidate))) {
    styles[0].weight += style.weight - getMaxShare(style);
    style.weight = getMaxShare(style);
  }
  return styles;
}

/** Returns "" for a style without terms. */
export function describeTerms({ terms, isWithdrawn }) {
  if (isWithdrawn) return "no longer shared with your studio";
  if (!terms) return "";
  const share = terms.maxSharePercent && `at most ${terms.maxSharePercent}% of a sketch`;
  return ["no export", share, terms.endsWithWithdrawal && "ends with a withdrawal"].filter(Boolean).join(", ");
}
