<?xml version="1.0"?>
<scenario name="a subscriber registers">
  <send><![CDATA[
    REGISTER sip:{{.IP}} SIP/2.0
    Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]
    Max-Forwards: 70
    From: <sip:[field0]@{{.IP}}>;tag=caller
    To: <sip:[field0]@{{.IP}}>
    Call-ID: [call_id]
    CSeq: 1 REGISTER
    Contact: <sip:[field0]@[local_ip]:[local_port]>
    Content-Length: 0

  ]]></send>
  <recv response="200"/>
</scenario>
