# The cold start
