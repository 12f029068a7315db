package main

// mistake is one broken variant of the design. Each must be caught, or the model could not tell that its rule is needed.
type mistake string

const (
	none mistake = ""

	noSurvey                   mistake = "the heir makes no survey"
	shortSurvey                mistake = "the survey ends before a majority has answered"
	surveyOmitsMarks           mistake = "the survey asks only for versions in flight, and not for marks"
	lateMark                   mistake = "a mark is acknowledged after its lease has ended"
	earlyDrop                  mistake = "a saved mark is dropped before the feed has been applied"
	returnDropsMarks           mistake = "a home that returns takes back the marks of its old lease"
	doubtEnds                  mistake = "a doubt ends with the key's next version"
	secondHeirForgetsFirstHome mistake = "a second heir asks only for the first heir's marks"
	oneSurvey                  mistake = "one survey serves for a later takeover"
	rejoinedIsSure             mistake = "a voter that has rejoined counts as sure"
	trustWithoutSurvey         mistake = "others trust the heir's freshness lease with no survey"
	holderTakesOldWrites       mistake = "the holder goes on taking the old home's writes"
	detourIgnored              mistake = "the heir ignores a named detour"
	lateName                   mistake = "a name is acknowledged after its lease has ended"
	secondHeirStartsEmpty      mistake = "a second heir with no copy starts the actor empty"
	earlierStayPromoted        mistake = "a copy of an earlier stay is promoted"
	majorityReports            mistake = "after a declaration, a majority's reports are enough"
	reportHidesRejoin          mistake = "a holder's report hides that it has rejoined"
	unmarkedMoveOn             mistake = "an heir outside the list passes the actor on with no mark"
	newVoterIsSure             mistake = "a voter counts as sure under voters that the home never knew"
	votersLackRows             mistake = "the new voters' record does not carry the rows"
	rowLacksVoters             mistake = "a row does not name its voters"
	rejoinedHolderPromotes     mistake = "a holder that has rejoined promotes its copy"
	rejoinForgetsRows          mistake = "a voter that has rejoined has forgotten a row"
	rejoinedHomeUnmarks        mistake = "a home that has rejoined no longer lists its marks"
)

var mistakes = []mistake{
	noSurvey, shortSurvey, surveyOmitsMarks, lateMark, earlyDrop,
	returnDropsMarks, doubtEnds, secondHeirForgetsFirstHome, oneSurvey, rejoinedIsSure,
	trustWithoutSurvey, holderTakesOldWrites, detourIgnored, lateName, secondHeirStartsEmpty,
	earlierStayPromoted, majorityReports, reportHidesRejoin, unmarkedMoveOn, newVoterIsSure,
	votersLackRows, rowLacksVoters, rejoinedHolderPromotes, rejoinForgetsRows, rejoinedHomeUnmarks,
}
