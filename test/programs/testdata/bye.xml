<?xml version="1.0"?>
<scenario name="the call ends">
  <send><![CDATA[
    BYE [field1] SIP/2.0
    Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]
    Max-Forwards: 70
    From: <sip:[field0]@{{.IP}}>;tag=caller
    To: <sip:callee@{{.IP}}>;tag=callee
    Call-ID: [call_id]
    CSeq: 2 BYE
    Contact: <sip:[field0]@[local_ip]:[local_port]>
    Content-Length: 0

  ]]></send>
  <recv response="200"/>
</scenario>
