# Promoting a removed home after a rollback overrode the removal

Found by a developer (a model).

**How it showed.** The remaining home returned as the standby of the removed one.

**Cause.** A removal could be repeated only while the lease awaited reports.

**Fix.** Such a promotion marks the lease until a standby is synchronized, and the other home may still repeat its removal.

**Cost.** What the removed home has confirmed meanwhile stays only there. If it removes the other home first, that one must join again.

**Test.** `TestRemovalOutranksAPromotionAfterARollback`.
