<?xml version="1.0"?>
<scenario name="the callee keeps no state, and accepts every request">
  <recv request="ACK" optional="true" next="end"/>
  <recv request="INVITE" optional="true" next="invited"/>
  <recv request="INFO" optional="true" next="accept"/>
  <recv request="BYE"/>
  <label id="accept"/>
  <send next="end"><![CDATA[
    SIP/2.0 200 OK
    [last_Via:]
    [last_From:]
    [last_To:]
    [last_Call-ID:]
    [last_CSeq:]
    Content-Length: 0

  ]]></send>
  <label id="invited"/>
  <send><![CDATA[
    SIP/2.0 200 OK
    [last_Via:]
    [last_Record-Route:]
    [last_From:]
    [last_To:];tag=callee
    [last_Call-ID:]
    [last_CSeq:]
    Contact: <sip:callee@[local_ip]:[local_port]>
    Content-Length: 0

  ]]></send>
  <label id="end"/>
  <nop/>
</scenario>
