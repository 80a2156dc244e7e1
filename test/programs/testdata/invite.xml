<?xml version="1.0"?>
<scenario name="a call begins">
  <send><![CDATA[
    INVITE sip:callee@{{.IP}} SIP/2.0
    Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]
    Max-Forwards: 70
    From: <sip:[field0]@{{.IP}}>;tag=caller
    To: <sip:callee@{{.IP}}>
    Call-ID: [call_id]
    CSeq: 1 INVITE
    Contact: <sip:[field0]@[local_ip]:[local_port]>
    Content-Length: 0

  ]]></send>
  <recv response="200" rrs="true"/>
  <send><![CDATA[
    ACK [next_url] SIP/2.0
    Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]
    Max-Forwards: 70
    From: <sip:[field0]@{{.IP}}>;tag=caller
    To: <sip:callee@{{.IP}}>;tag=callee
    Call-ID: [call_id]
    CSeq: 1 ACK
    Contact: <sip:[field0]@[local_ip]:[local_port]>
    Content-Length: 0

  ]]></send>
  <nop><action><log message="[field0];[next_url]"/></action></nop>
</scenario>
