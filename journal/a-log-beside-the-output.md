# A log beside the output
<!-- Data in and out: How to order the writers of one output, and lose nothing that they replace -->
