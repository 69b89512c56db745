# An enrolment reordered the bids of one request

Found by a model that tested bids on real processes: "bid 0 of one request follows its bid 1023", when a trader was enrolled during its request.

Admission read the enrolment once for each bid, to choose the bid's flow and again to decide whether it waits for a catch-up. An enrolment that was applied
in between sent the first bids on the slower path, and the others overtook them. Both steps now read it once for each trader, which costs one small map.

`TestEnrolmentDuringARequestKeepsItsOrder` applies the enrolment at 24 different moments. It failed in both runs before the fix, at attempts 4 and 13.
