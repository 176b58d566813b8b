# A booted run waited on the ports of its own flows

**Found by** a reading of the code beside [the model](one-report-beside-a-lagging-gateway.md).

**How it showed.** After a fall back beside a dead gateway, a UDP stream stalled although the other gateway had reported it.

**Cause.** A booted run that lacks its last life's table asks the gateways for the ports of any life, and keeps those free. It asks a silent gateway for 192 s.
That one answered after the run had forgotten its datagrams and got a term. So the run reserved the ports of its own flows, and one report replaces no reservation. The flows waited for all gateways.

**Fix.** A table that has forgotten its datagrams reserves nothing by such an answer. It has no need to, since its next term gives it fresh ranges.

**A wrong guess.** The first test rolled the move back before the guest had spoken, and passed. A port that is active with a frozen table drops its questions.

**Test.** `a_late_answer_about_the_last_life_holds_up_no_stream_of_this_one`.
