package scheduler

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/stretchr/testify/require"
)

// In a script, workers are the letters from a on, and a part has the size 1000.
const (
	scriptPartSize = 1000
	scriptMinGain  = 2 * time.Millisecond
)

type scriptState struct {
	config    Config
	scheduler *Scheduler
	now       time.Time
}

// TestScripts runs the files in testdata, whose commands are:
//
//	workers MS...      new profiles that are presumed to need that many milliseconds per part
//	job PARTS [MAX [ROTATING]]   a new job on those profiles, with MaxRequestCount and RotatingCount
//	start              the workers can begin
//	advance MS         time passes
//	[!] answer a0...   worker a answers part 0, which is, or is not, the first answer
//	failure a0...      that request fails
//	plan [a0...]       Plan returns exactly these assignments
//	finish             every part is answered
func TestScripts(t *testing.T) {
	commands := map[string]func(*testscript.TestScript, bool, []string){}
	for _, name := range strings.Fields("workers job start advance answer failure plan finish") {
		commands[name] = func(script *testscript.TestScript, isNegated bool, arguments []string) {
			script.Value("state").(*scriptState).runCommand(script, name, isNegated, arguments)
		}
	}
	testscript.Run(t, testscript.Params{Dir: "testdata", Cmds: commands, Setup: func(environment *testscript.Env) error {
		environment.Values["state"] = &scriptState{now: time.Unix(1, 0)}
		return nil
	}})
}

func (s *scriptState) runCommand(script *testscript.TestScript, name string, isNegated bool, arguments []string) {
	var numbers []int
	var assignments []Assignment
	for _, argument := range arguments {
		number, err := strconv.Atoi(strings.TrimLeft(argument, "abcd"))
		script.Check(err)
		numbers, assignments = append(numbers, number), append(assignments, Assignment{number, int(argument[0] - 'a')})
	}
	switch name {
	case "workers":
		s.config.Profiles = nil
		for _, milliseconds := range numbers {
			s.config.Profiles = append(s.config.Profiles, NewProfile(scriptPartSize*1000/float64(milliseconds)))
		}
	case "job":
		numbers = append(numbers, []int{100, 0}[len(numbers)-1:]...)
		s.config.MaxRequestCount, s.config.RotatingCount = numbers[1], numbers[2]
		s.scheduler = New(s.config)
		for range numbers[0] {
			s.scheduler.AddPart(scriptPartSize)
		}
	case "start":
		s.scheduler.Start(s.now)
	case "advance":
		s.now = s.now.Add(time.Duration(numbers[0]) * time.Millisecond)
	case "answer":
		for index, assignment := range assignments {
			if isFirst := s.scheduler.HandleAnswer(s.now, assignment); isFirst == isNegated {
				script.Fatalf("HandleAnswer(%s) is %t", arguments[index], isFirst)
			}
		}
	case "failure":
		for _, assignment := range assignments {
			s.scheduler.HandleFailure(s.now, assignment)
		}
	case "plan":
		var planned []string
		for _, assignment := range s.scheduler.Plan(s.now, scriptMinGain) {
			planned = append(planned, fmt.Sprintf("%c%d", 'a'+assignment.Worker, assignment.Part))
		}
		if actual, expected := strings.Join(planned, " "), strings.Join(arguments, " "); actual != expected {
			script.Fatalf("plan is %q, expected %q", actual, expected)
		}
	case "finish":
		if s.scheduler.Finish(); !s.scheduler.HasAllAnswers() {
			script.Fatalf("a part is unanswered")
		}
	}
}

func TestAnUnusedDistantWorkerDoesNotComeToLookNear(t *testing.T) {
	near, distant, now := NewProfile(1000), NewProfile(1000), time.Unix(1, 0)
	distant.SetMinDelay(40 * time.Millisecond)
	for range 100 {
		s := New(Config{Profiles: []*Profile{near, distant}, MaxRequestCount: 8})
		s.AddPart(10)
		s.AddPart(10)
		require.Equal(t, []Assignment{{0, 0}, {1, 0}}, s.Plan(now, time.Millisecond))
		s.Finish()
	}
}

func TestSlackSpreadsPartsOverTheWorkersWithinIt(t *testing.T) {
	profiles := []*Profile{NewProfile(1e6), NewProfile(1e6), NewProfile(1e6)}
	profiles[1].SetMinDelay(10 * time.Millisecond)
	profiles[2].SetMinDelay(80 * time.Millisecond)
	s := New(Config{Profiles: profiles, MaxRequestCount: 8, RotatingCount: 3})
	planThreeParts := func(slack time.Duration) []Assignment {
		for range 3 {
			s.AddPart(1)
		}
		s.SetSlack(slack)
		return s.Plan(time.Unix(1, 0), time.Millisecond)
	}
	require.Equal(t, []Assignment{{0, 0}, {1, 1}, {2, 0}}, planThreeParts(40*time.Millisecond))
	require.Equal(t, []Assignment{{3, 0}, {4, 0}, {5, 0}}, planThreeParts(0))
}

func TestAnOvertakenPartOfADistantWorkerMovesAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		isUrgent, arrivesBeforePlan bool
		expected                    []Assignment
	}{
		"urgent":                  {true, false, []Assignment{{1, 0}}},
		"arrives before the plan": {true, true, nil},
		"not urgent":              {false, false, nil},
	} {
		near, distant, now := NewProfile(1000), NewProfile(1000), time.Unix(1, 0)
		distant.SetMinDelay(40 * time.Millisecond)
		s := New(Config{Profiles: []*Profile{near, distant}, MaxRequestCount: 8})
		for _, size := range []int{1000, 10, 10, 10, 10} {
			s.AddPart(size)
		}
		// No prediction can gain an hour, so only an overtaken part moves.
		require.Equal(t, []Assignment{{0, 0}, {1, 1}, {2, 1}, {3, 1}, {4, 1}}, s.Plan(now, time.Hour))
		if test.isUrgent {
			s.SetUrgent()
		}
		for _, part := range []int{2, 3, 4} {
			require.Empty(t, s.Plan(now, time.Hour), name)
			require.True(t, s.HandleAnswer(now, Assignment{part, 1}))
		}
		if test.arrivesBeforePlan {
			require.True(t, s.HandleAnswer(now, Assignment{1, 1}))
		}
		require.Equal(t, test.expected, s.Plan(now, time.Hour), name)
		require.Equal(t, !test.arrivesBeforePlan, s.HandleAnswer(now, Assignment{1, 1}), name)
		require.False(t, s.HasAllAnswers())
		require.True(t, s.HandleAnswer(now, Assignment{0, 0}))
		require.True(t, s.HasAllAnswers())
	}
}

func TestAnUrgentJobCoversADistantWorkersLastAnswer(t *testing.T) {
	near, distant, start := NewProfile(1000), NewProfile(1000), time.Unix(1, 0)
	distant.SetMinDelay(40 * time.Millisecond)
	s := New(Config{Profiles: []*Profile{near, distant}, MaxRequestCount: 8})
	s.AddPart(45)
	s.AddPart(10)
	require.Equal(t, []Assignment{{0, 0}, {1, 1}}, s.Plan(start, time.Millisecond))
	s.Start(start)
	now := start.Add(45 * time.Millisecond)
	require.True(t, s.HandleAnswer(now, Assignment{0, 0}))
	require.Empty(t, s.Plan(now, time.Millisecond), "the distant worker is predicted to answer first")
	s.SetUrgent()
	require.Equal(t, []Assignment{{1, 0}}, s.Plan(now, time.Millisecond))
}

func TestARequestAfterTheStartCostsADistantWorkerBothWays(t *testing.T) {
	near, distant, now := NewProfile(1000), NewProfile(1000), time.Unix(1, 0)
	distant.SetMinDelay(40 * time.Millisecond)
	s := New(Config{Profiles: []*Profile{near, distant}, MaxRequestCount: 8})
	s.Start(now)
	s.SetUrgent()
	for range 3 {
		s.AddPart(60)
	}
	require.Equal(t, []Assignment{{0, 0}, {1, 0}, {2, 1}}, s.Plan(now, time.Millisecond))
}
