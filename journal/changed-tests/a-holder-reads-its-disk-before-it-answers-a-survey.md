# A holder reads its disk before it answers a survey

`TestAHolderSignsItsReplyToASurveyAndToNothingElse` now waits for the replies, which no longer come within the call. It requires the same of them. A second reader checked this by reading: a signed reply is sent before the plain one, so none is missed.
