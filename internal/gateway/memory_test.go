package gateway

import "testing"

func TestAGatewayWithTooLittleMemoryKeepsFewerAnswersAndStillServesThem(t *testing.T) {
	h, first, _ := begin(t)
	h.g.Memory = h.g.ringBytes * 3 / 2
	second := h.add("second", 11, 1)
	s := h.subscribe(Subscription{Queries: []string{second.ID}})
	if h.g.ringBytes > h.g.Memory {
		t.Errorf("the rings take %d bytes of %d", h.g.ringBytes, h.g.Memory)
	}
	for end := 11; end < 50; end++ {
		h.until(float64(end) + 0.6)
		h.send(h.a, completeAnswer(second, end))
		if events := drain(s); len(events) != 1 || events[0].Gap != "" {
			t.Fatalf("at %d it read %+v", end, events)
		}
	}
	h.drop(first.ID)
	h.drop(second.ID)
	if h.g.ringBytes != 0 {
		t.Errorf("%d bytes are left", h.g.ringBytes)
	}
}
