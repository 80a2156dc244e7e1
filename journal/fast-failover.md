# Replacing a frozen or slow leader
